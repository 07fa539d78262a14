# A third review of the tests that version 5 changed, and of the limits that stay

An independent review, by a model, compared `53230149` with `7d07c1c1`. It also read three files that had changed since [the second](second-review-of-version-5.md).
Nothing was built or run, so the edits below are untried. New tests were mostly left out.

## Changed tests that are sound

| Change | Verdict |
| --- | --- |
| Expected failures became plain tests. A revoked order is also tried under version 4 | As strict or stricter, but for two below |
| The shadow's `follow_further_holds`, the search's `follow_seizures` and "old deficit", `choose.rs`, and the audit's shortfalls, proceeds and write-downs | Stricter |
| A whole statement is no longer served past a gap. Unreadable summaries are no error. An oracle is refused by replicas, not a gateway | The old ones expected the bugs. Still exact |
| `lost_refusals.rs` is deleted | It showed no lost refusal. The venue's `repair/refusals.rs` replaces it |
| A lost lien's transfer has a longer deadline. Both ledgers have new keys before a repair's halves. Repairers count the ledgers. A maker moved to 103. Two failover cases have a form for the stream. A history keeps options from version 5 | Outdated set-ups, with checks as strict |
| `repair_what_lacked_a_price` waits two blocks | The old one confirmed a price too soon and ignored the refusal |
| CCXT, TypeScript and page tests send each order once, with links that last 60 s | Stricter than repeating stale refusals. Neither form notices a link that goes stale with no fault |
| The audit and the shadow end a revoked agent's orders. The audit follows retirements, renewals, spared makers, waiting and late holds, refunded fees, refused statements, and a whole claim's credit in a fall | They follow the rules, and each excuse is bounded |
| The audit's `is_unbacked` counts sealed cash | The old check was wrong. The new one misses an unsealed claim that fails to stand in, [as its author says](bugs/margin/unbacked-position-on-sealed-cash.md). No event names a seal, so no simple edit restores that |
| Earlier: `share_of` in `true_prices.rs` | Sound. It works out a late hold's shares from the block before |
| Earlier: `shadow.rs` copied every owner's records after a late hold | That was too loose, and has been tightened |
| Earlier: `test_reports.py` holds off the oracle and sends a timed report | The old one raced the oracle. The assertions are the same |

No seed or corpus case was dropped. The authors' lists left out the test of unreadable summaries, and the checker's excuse below.

## Looser than they need be

| Where | What is lost | Edit |
| --- | --- | --- |
| The audit's `accepted_range` | While a price is old, any one reporter's word widens the range, however wrong or old. That loosens repairs, held units and bad debt | In the arm for `Doubt::Old`, fold `self.reports.medians(of, &self.world.terms)`, not `latest_reports(of)`. If seed 142 needs more, keep the medians since the price turned old |
| The audit's `check_fee` | If the taker may be insolvent, any rebate down to zero passes | Unless the taker is uncertain or passes by itself, take the lower of its two least solvencies, plus `paid`, less its rounding, clamped to `ZERO..=paid`. Use `most.max(-that)` for `most.max(ZERO)` |
| The checker's `_were_released` | It is stricter on order, but newly excuses a drop of any size that `below_minimum` follows | Keep the refusal's `minimum` in `Answer`, and add `drop.dropped < following.minimum` to `too_small`. Excuse a larger drop only if the move, or what it leaves behind, is under that minimum |
| `on_a_dark_link_collateral_is_shown` | It ran once, and now repeats until it passes. So runs that show no balance are forgiven | Assert in the closure that `free` is `"1000"`, and wait only for the status and the mark |
| `a_strangers_revocations_leave_room_for_a_traders` | It passes with room for one more than before | Change `0..1 << 17` to `0..154_000` |
| `a_trader_revokes_through_a_gateway_that_a_stranger_floods_with_revocations` | See below | Add a case with two gateways. At one, 24 connections each make 25 calls of 256, and then come calls of 128, 64 and so on to 1. Assert that this took under 9 s. At the other, revoke five orders with 10 s to live, and assert that a list has each one's `hash()` |

## Two scripts whose set-ups are outdated

- **A damaged lien's head.** `no_flipped_bit_in_a_liens_head_hides_a_receipt_before_or_after_its_next_one` is stricter. It flips every used bit of the page, not one, and also judges the count after the next receipt. It calls the history and not a gateway.
- **A stranger's revocations.** The tests are not as strict. The script sends 153,855, and then asks at another gateway. The gateway's test sends 49,152, and the leader's trader asks after about 45,000. Both fit in the old room of 131,072. The last two edits above close the gap.

## The arguments that no fix is possible

A limit is settled if its argument holds or a real attempt failed, and it has an expected failure and a line in [the known issues](../docs/known-issues.md).

### Settled

| Limit | Why |
| --- | --- |
| [An agent loses margin to itself](bugs/orders/agent-loses-margin-to-itself.md) | An accomplice looks like a stranger. "Both are fixed" goes a little far: its reduce-only stops and take-profits, and orders from before version 5, outlast a revocation |
| [Void orders turn takers away](bugs/orders/void-orders-block-takers.md) | Two fixes narrowed it, and a third failed. A block's work must have a bound |
| [Filling a history is cheap](bugs/history/cheap-to-fill-a-history.md) | A smaller allowance was built, and shut small holders out. Only a fee would end it |
| [`verify` on a backup from 0.3.0](bugs/history/verify-fails-an-old-backup-that-lacks-a-discarded-segment.md) | That release's code writes the same tombstone in both cases |
| [A flood shuts relays out](bugs/gateways-and-feeds/strangers-shut-relays-out-of-a-gateway.md) | Relays have no identity. Spare places beat the two slower floods, and lost to a faster one |
| A top-up on a dead feed, [units held on a wrong report](bugs/collateral/wrong-report-holds-units.md), and [a hidden renewal](bugs/links-and-time/dark-link-hides-a-renewal.md) | The honest and the harmful case give the same blocks, and margin must be backed |
| [Idle locks fill a cap](bugs/collateral/idle-locks-fill-a-cap.md) | Releasing idle claims was built, and one bid defeated it |
| One lying replica forks its ledger | Two quorums of three can share only the liar, and quorums of four survive only one crash. The design is for crashes, as the README says, so this needs no test |

### The argument holds, but there is no expected failure and no line

Each has only a passing test of its bound, and a row in the guarantees. Add a line, and an expected failure with that test's set-up.

| Limit | The expected failure asserts that |
| --- | --- |
| A history's [gap after a long absence](bugs/history/j30-history-away-too-long.md) | The history catches up whole |
| A converted history's [early gap](bugs/history/converted-gap-starts-early.md), [older order](bugs/history/converted-client-id-names-older-order.md) and [old receipts](bugs/restores/j36-receipts-after-a-repair.md) | The range is served, the id does not name the older order, and the receipt verifies with the deployment file |
| A collapse or [a dishonest issuer](bugs/collateral/minted-asset-drains-a-pool.md), and a loss beyond the fund | Others lose nothing, and the winner gets its whole gain |
| [A top-up that is too small at a wrong report](bugs/collateral/wrong-report-bankrupts-a-top-up.md) | The position stays |
| [Retired keys force a repair](bugs/restores/retired-keys-force-a-repair.md) | The link is not frozen after the thief's block |

### A fix is left to try

| Bug | What the argument leaves out | To try |
| --- | --- | --- |
| [A cancel's carrier stops later orders](bugs/overload/carrier-of-a-cancel-stops-a-close.md) | It covers only released clients | Begin a new client's request ids with a random tag for the process, and a counter. `Cancel::bars` has both ids, and can spare an order with the same tag and a higher count. A revocation covers the id, so a false one bars nothing |
| [A flood keeps the risk desk waiting](bugs/overload/strangers-shut-the-risk-desk-out.md) | Nothing was tried for two addresses or more. Unlike a relay, the desk can have an identity | Serve first a what-if that an operator's key has signed. Failing that, prefer the address that has lately used least time |
| [A lock just after a feed dies](bugs/collateral/lock-just-after-a-feed-dies.md) | The attempt worked, and cost a refusal for up to 0.41 s | That rule, with a gateway that shows such units as still locking. The opposite complaint, of a slow feed, is settled |
| Two accounts take 0.25% a trade from collapsed collateral | The first review called this a choice. It still has no attempt, expected failure or line | While a price is in doubt, let a close lose only what the worse prices leave, or else fill at the mark or better |
| Two lying replicas forge a trade or a snapshot | That does not follow from quorums of three. It breaks no promise, but the first was [chosen for speed](attested-trades.md) | Have every replica check each signature again, for about three cores, and ask for three signers of a snapshot |
| [A client cannot find a restored ledger between a repair's halves](bugs/restores/founding-file-after-repair.md) | It is listed as a cost, with no argument or test. The case of [one listed replica of each ledger](bugs/client-libraries/one-keeper-leads-to-a-false-ledger.md) is settled | Let a restored replica sign its notice with the key that its peer accepts, or show why it must not. Add an expected failure that restores the ledger in `find_after_a_repair_and_replacements` |

Bad debt after [outages that outlast a lien](bugs/links-and-time/two-outages-share-a-window.md) is settled.

Three expected failures are named in no known issue: `a_price_that_stays_suspect_closes_no_leg_of_a_hedge`, `on_slow_disks_a_restart_of_all_five_costs_at_most_two_elections` and `two_slow_followers_leave_a_spare_signer`.
