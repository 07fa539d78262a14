# A review of the design

Everything that changed in the crates after 89f50fa was read against the design and the house style, by a model that wrote
none of it. So was every test that changed. Only the first fault below was reproduced; the rest is from reading.

## What was wrong

**A snapshot of a history that was given up could spread.** After an override or a restore, a replica that was left out may
return with a later snapshot than anyone's. It offered that even while in doubt. A sound replica that then restarted took it,
and dropped its own log for not passing through it. In `a_snapshot_of_what_an_override_gave_up_is_fetched_by_nobody` it ended
with 228 blocks of the lost history, where 51 had committed. The runbook says to empty such folders, but a machine can come
back by itself. Both events skip a million terms, so a replica now ignores an offer from more than half that far back.
Offering only from sound replicas would not do: one whose witness survived is sound.

`docs/limits.md` still gave the old limit on slow followers. `ARCHITECTURE.md` said that ledgers never talk to each other,
which notices made untrue, and that a block is always cut at once.

## What held

| Part | What was checked |
| --- | --- |
| Rejoining and replacement | A fetch comes after the floor and the vote. A roster is told to peers only once it is on disk and under the witness |
| Joining proofs | Only within one connection, with sums that saturate. A joined proof is checked in full, and its parts alone if it fails |
| Hashing ahead | The cover is used only for a run that starts at the cursor, and is dropped when a run is cut |
| Feed marks | A mark never passes a feed that is starting, nor an update that is unread or was dropped |
| The venue's indexes | Stripes, rankings and queues encode as the maps did, and iterate alike. A lien has one place through an extension, whatever a ledger sends. No divisor is negative |
| Results for resends | The page with the latest step wins, as before, with or without a restore |
| Spacing and holding | Slow execution delays a block by 25 ms at most. A raise is never held, and takes a full block of commands |
| Stored formats | Version 1 of snapshots and records is read, and pinned by known answers |

## Tests that changed

| Test | Change | Verdict |
| --- | --- | --- |
| The simulator | No replacement is finished by hand, any seat can be replaced, and a successor starts when proposed | Stricter. Until it is seated, a successor meets only faults of the network |
| The hunt for planted bugs, in the simulator | It may take 5,000 seeds, not 1,000 | **Looser.** Signing before the commit was first caught by seed 102, and later by 832. Single first catches say little of the rate, which has not been measured |
| Damaged snapshots, in `disks.rs` | The middle bit is flipped, not bit 800,000 | As strict |
| A leader's damaged snapshot | Its follower is behind, not wiped | As strict: the leader still has to find the damage and restore twice. Damage found while serving a fetch shares that code, and has no test |
| The client's replaced replicas | The script raises the generation | As strict, and as a ledger does |
| Replacing a replica, in `replica` and the runbook's test | A shared helper; the newcomer starts before the vote | As strict |
| Former operators | A refusal, not a receipt | As strict: it pins the exact answer |
| `overload.rs` | Mints go to a usable key | As strict, with the same size |
| `bad_input.rs` | A far deadline gave `outcome_unknown` | Was weaker, since a timeout gives that too. It now asserts the cause |
| `laggards.rs` | New tests; the limit fell from 350 ms to 30, and replaying followers are let off | No test was loosened. The exemption is a change of behaviour, and has its own |
| The audit and `quorum_short` | It decides nothing | As strict. An operation that runs without a quorum is still `unauthorised`, and a short one after a decision `ran_twice` |
| The checker's search for an order | Blocks guide it | As strict: an order must still fit the clock and the balances, giving up fails the run, and `committed` reads now count |
| The checker's lapsed credit | The expiry moves, not the credit | As strict, and no longer a matter of luck |
| The checker's proof times | Releases are timed too | Stricter |
| The drill's `spread.rs` | From minute five, traders enter markets only as others leave | **A lighter load** for the soak and `ten-minute-stall`, though nearer to the positions that they state. Shorter runs draw the same orders. A flat hour shows that memory follows positions, and not that the earlier growth was cured |

## One lien and one order

A lien goes `serve/session.rs`, `lead/intake.rs`, `lead/term.rs`, `consensus`, `execute`, `Ledger::apply`,
`collateral/src/commands.rs`, `link`, `sign`, `relay`, `serve/deliveries.rs`, `lead/inboxes.rs`, and down the same path to
`venue/src/collateral/inbox.rs`. An order leaves that path at `Venue::execute`, for `trading/entry.rs` and `matching.rs`.
Neither doubles back. `warm.rs` reads ahead along both, and changes nothing.

Of the 30 closest pairs of similar passages, none is logic written twice: they are lists of constants or fields, function
signatures, and the checker's own encoder, which must share nothing. Two like arms in `basis.rs` are now one.
Every public function and constant is used somewhere. The new options, `refresh --proposal` and several charters for
`init check`, each serve a documented procedure.

## Left as it is

Four more were left at first, and [fixed later](independent-check.md#a-third-reading).

| What | Why it matters | Why it stays |
| --- | --- | --- |
| Replicas that start together may fetch one snapshot | A state that went wrong since the last comparison then has a majority | It needs a fault and a restart of three within one interval. A cure is to offer only snapshots whose hashes were compared |
| With fewer than three listed replicas of a linked ledger answering, one of them can name the rest | With three retired keys it can then mislead a client or an empty replica | Otherwise clients are lost once every ledger has replaced three founders. [The guarantees](../docs/guarantees.md) say so |
| The newest link keys are picked in `basis.rs` and `notices/lost.rs` | One line, twice | The two start from different types |
