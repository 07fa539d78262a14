# A second review of the tests and promises that version 5 changed

An independent review, by a model, compared `ab98080f`, where [the first](review-of-version-5.md) ended, with `57e1a5ba`. Nothing was built or run, so the edits below are untried.
It left out `docs/performance.md`, and test files that are new since `ab98080f`. Unit tests inside source files were mostly searched only for removed assertions.

## A test that must fail

`forcing_any_changed_rule_on_the_version_before_is_noticed` needs a case for each `Change`, and `v4/changes.tar.xz` has none for the seven new ones.
No code uses `RetirementsEnd`, so delete it. Record the other six with `scripts/record-corpus`.

## Changed tests that are sound

| Change | Verdict |
| --- | --- |
| Expected failures became plain tests. Power cuts, a lapse, firms and the governor gained checks, and a saved audit keeps proceeds | Stricter |
| Two tests turn a fired switch off. Two delistings pay funding. `amend` moves a market stop | Outdated, and still exact |
| Two long sweeps seize only the debt from before the move | The old ones expected the bug. Still exact |
| A history follows a restore with segments absent, and refuses a range that ends in a gap. A deposed leader's folder is refused, not cut | The old ones expected the bugs |
| A new backup calls a segment `elsewhere`, not `missing` | It follows a weaker promise, below. A real loss must still fail |
| A cut statement gives status 3. The keeper's words, the page's 36 s, a client for each Python call, and a lineage built in the test | Outdated, and as strict |
| The audit lets liquidation wait in a dispute, deducts provisional cash once, pays funding on the mark, knows further holds and halted prices that wait, and forgets a lost repair's lanes | They follow the fixes. A new test shows that the wait needs a dispute |
| `.ci/run` skips four replays in one lane, and Freqtrade on an aged cluster | The four run in a new lane, and Freqtrade was not installed before |
| The drills run last in their lane | Their limits are the same, but they meet less load from other lanes. So a pass does not show that an earlier failure under load is fixed |

No pinned seed was dropped. The authors' lists left out, among others, `choose.rs`, the two tests of backups, and the audit's ten looks.

## Looser than they need be

| Where | What was lost | Edit |
| --- | --- | --- |
| The audit's `check_ran_out` | After any repair, resume or export, every bankrupt may close at the marks, past where it ran out. Only an acceptance ends that, and there may never be one | Save `are_ruled_out`, and the set of accounts that a statement or charge changed. Make `may_keep_its_debt` require that the account is in it, unless the audit began from an export |
| The audit's `shortfall_max` | One price in doubt makes it endless. A charge may then exceed any debt, and `watch_deficit` is off | Drop the early return. Add the balance lost under `worse_scene`, and add `fetches` for each claim in doubt. In `may_have_shortfalls`, look only at the set above |
| The audit's `start_write_down` | The ban during a suspect mark was outdated, but nothing there checks the 80 s that replaced it | If one begins while a mark with open interest is suspect or old, require `SPACING` plus 80 s since the last, and 80 s since a look at which the fund surely had no deficit |
| The audit's `watch_deficit` | Any doubt allows ten looks, not four, even a market that was halted long ago. It is stricter for a suspect mark | Replace `has_any_doubt()` with a test for `Suspect` or `Old` |
| The search's "old deficit" | An old mark adds 160 s even if its market is empty | In `may_wait`, count only markets in which an account has a position |
| The shadow's `follow_further_holds` | One further hold copies every owner's records from the venue | Copy only that owner's records of that asset, and assert that their sums of `paid` and `raised` are unchanged |
| The search's `follow_seizures` | It takes `paid` and `raised` from the venue's record for every hold | Keep the old look-up of the seizure before, unless that owner has had a further hold of the asset |
| The corpus's `choose.rs` | Named cases over 100 kB are no longer tried for single branches | Restore `!is_of_search` in `is_tried` |
| `an_order_that_ran_after_it_was_revoked`, the ledger's tests of revoking, and the fuzzer | They revoke only by secret, but version 4 is deployed and revokes by digest | Run the first under `Version::V4` too, with `Revocation::of(deadline, digest)` |
| `an_empty_replica_that_knows_one_signer_rejoins_though_no_linked_ledger_answers` | A second listed replica now answers. The old test was right, and the fix costs its case | Keep the old set-up, `wipe_a_founder_after_three_replacements`, as an expected failure |
| Python's `test_clocks.py` | Checkpoints rightly prove no clock now. But the false lead grew from 6 s to an hour, and the forged stamp and short quorum went | Add a lead 1 s past the allowance, a state whose stamp is raised by 1, and one with two signatures. Each must raise `FalseAnswer` |

## Promises

These got weaker. Most are the cost of a fix, or admit an old fault.

- **Rejoining.** After replacements, an empty replica needs a linked ledger or two listed peers. One peer was enough.
- **Write-downs** wait only 80 s for a suspect mark. Other winners and newcomers can then bear its holders' part.
- **Proofs** only bound credit and equity while a collateral price is in doubt.
- **A gateway** that carries a cancel can stop any order of that signer that it has seen. That now includes closes and stop-losses.
- **Orders** are refused for 60 s after a switch fires, and one under $10 can be cancelled for blocking a funding sample. A shed order that another process signed is refused finally only at its deadline.
- **A sealed claim** stands in for no other link in its last 10 s, and can have further units held.
- **Histories** refuse more ranges, and a restore can leave a gap for good. `verify` only warns of a segment that is in another backup.
- **An export** can be cut off before its 10 minutes.

Four sentences of [the guarantees](../docs/guarantees.md) promise more than the code does:

| Sentence | Edit |
| --- | --- |
| An empty replica "rejoins by itself" | Add "if, after replacements, a linked ledger or two other replicas in its file answer" |
| The opening's limits that "no code can remove" | Say "remain", as that section now does |
| An outage "must last longer than `seizure_window`" | Add "An outage of the venue, its grace and a link's outage that follows count as one" |
| "A restored ledger backs no new risk" | Add "after `stale_after`" |

## The arguments that no fix is possible

These are in [One set of keys](one-set-of-keys.md#limits-that-stay).

| Limit | What is shown | What is not |
| --- | --- | --- |
| Stolen retired keys | With today's formats, the bytes are the same | The thief has link keys, not identities. Three replicas could sign the present keys and a client's nonce, carried by the gateway, with no new connection. The first review said so too. Expiry would also make a later theft useless. For a live client this is an open bug |
| A machine restored with its memory | With A and C both down, no rule is safe and also serves with any majority | That takes three faults. If C is up, it holds the block, and a candidate could wait briefly for every peer and yield to a longer log. A replica could also rejoin after a pause and give up after a time, which would stall no ledger for good |
| Three old folders | It holds: the five cannot tell | A linked ledger or a standby may have seen a later block. Asking them could reveal the loss, though not always |
| Two followers of 0.2.0 | The reports alone are the same. The test assumes that, by setting one flag for both | The leader knows whether clients reach it, and upgraded followers could try its port. This is a fair choice, as it costs only a handover, but not an impossibility |
| A restore loses refusals | It is rightly called an open bug | The minute's bar could cover only payments and orders that open risk, and spare cancels, closes and top-ups. Its test resends a cancel that ran, so it shows no lost refusal. Use a payment that was refused |

## What followed

The edits to the tests of rejoining and of clocks were made, and the first two to the guarantees. The others were not. The last two promises stand, and their gaps are known issues.
The shadow's `follow_further_holds` and the search's `follow_seizures` were tightened later. So were `start_write_down`, `watch_deficit`, the "old deficit" and `choose.rs`.
The audit checks the wait for marks only if over 1% of the pools is at stake, and the write-down adds up its gains in one block.
