# Giving the rules a version

## The problem

Formats had versions and rules did not. A fix to the money rules changes what a logged block does, so a released log would
have replayed to another state. Twice a fix had been given up for that reason, and a proposal's basis had been hidden in its request id.

## Where the old rules live

| Option | For | Against |
| --- | --- | --- |
| Branches on the version inside the venue | No copy | Nearly every rule changes, and the layout is about to. Each later edit could alter a replay |
| Require a snapshot of the whole log before upgrading | No old rules at all | A folder that was killed under load has a log tail, and must open |
| **A frozen copy, and a conversion** | The live venue knows one version | A second venue, which nobody may edit |

The copy is `crates/rules/venue-v1`. Queries, prefetching, planted bugs and tests were cut from it. The checks on markets, assets and
terms were shared through `wire`, and are frozen too: version 2 allows a haircut of 100%, which a version 1 block must still refuse.
The link, the ledger's frame and the collateral ledger changed little, and branch on the version.

## How formats say their version

Version 1 wrote no number, and its blocks and checkpoints are embedded in states, records, histories and receipts. Passing a
version down to every decoder would have touched all of those. So each of the three types describes itself, with a marker where
version 1 had a value that can never equal it. Every container then reads both.

Events were the hard part, because one enum is in records, histories and feeds.

| Option | Why not |
| --- | --- |
| Append a new variant for each changed event | Every reader would handle two kinds of fill for ever |
| Give changed variants new tags, and convert old tags on reading | Borsh's derive cannot be overridden for one tag, so the whole enum would be decoded by hand |
| **A frozen `v1::Event`, converted up for records and down for old clients** | Chosen. Readers see one kind of event |

Views are only ever written to old clients, so `v1/stream.rs` lists their old fields and copies no struct.

## A wrong guess

I took views to be stored nowhere. Saved audits hold four kinds, which the test of a killed folder showed as soon as
`Risk` gained a field. `v1/views.rs` reads those.

## Version 3

Version 3 changed some forty rules and no row, so a second frozen copy would have cost a conversion of every table and still shared
the link and the frame. Each changed rule is a branch instead, named in `wire::Change`. Checkpoints stay at version 2, so links
between old and new ledgers work. A ledger is still founded at version 2, since founding states are compared byte for byte.

The risk of branches is an edit that changes a replay. `crates/checks/corpus` guards that. The tests of the rules record their blocks
under version 2, and commit 708256d, built beside the checkout, digests each block's record, checkpoints and state. Today's code must
reach the same digests, also when it is saved and loaded after each block. One more case for each changed rule must differ when that rule alone is forced.
`scripts/record-corpus` also forces each single branch of a rule, adds a case that notices it, and lists those that no case can.

## The check

`upgrade::a_folder_killed_under_load_…` opens a folder that ebb9798 left in a 20% crash, with the relays paused and a key handover in flight.
One replica of each ledger loses its records, and must make every one again exactly as the old program saved it.
