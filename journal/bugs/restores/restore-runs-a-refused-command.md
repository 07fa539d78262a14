# A command that lost blocks had refused ran after a restore

**Found by.** A review of the promises.

**How it showed.** A transfer was refused, its ledger was restored, and the same signed transfer ran a few seconds later.

**Cause.** A ledger remembers refusals in its state, so a restore loses them. A deadline can be a minute away.

**Fix.** From version 6, a restored ledger is [closed](../../closed-until-reopened.md) for at least a minute, which is the third option below.

Version 5 fixed it in part. There, a restored ledger refuses every transfer or `fund_pool` whose deadline is within a minute of the restore. No lost block can have held one with a later deadline.
Orders, payouts, releases and locks are refused until the repair, so one of those runs again only if the restore and both parties' halves all end within its deadline. Top-ups, extensions and approvals can run again at once.

| Option for the rest | Why not |
| --- | --- |
| The same bar on orders | A command does not say when it was signed, so new orders would be refused too. Liquidation would resume while no maker could quote |
| One bar in the ledger's frame, on all but reports, proposals and commands that reduce risk | It was built, and 25 of the venue's 155 tests of repairs then failed. It hid `awaiting_repair`, and refused new orders and payouts after the repair. It was withdrawn for lack of time, not shown to be impossible |
| Hold the whole venue for a minute | It was not built for version 5, since it makes a scripted failover about three times as long, while liens age |
| Move the ledger's stamps a minute ahead | Proven reads and `backing` compare stamps with the reader's clock |
| Have commands name the last restore, as proposals do | It needs a new signed format in every client. This is the fix that costs no time |

A backup from a lone survivor can also end in blocks that never committed. No rule can tell: its disk is the same whether two of the lost replicas had saved those blocks, or three had replaced them.
[Cutting them](backup-cuts-confirmed-blocks-after-old-disks.md) was tried, and lost confirmed writes.

**Cost in version 5.** With the default deadline of 20 s, transfers are refused as `paused` for 40 s after a restore or an override, even once the link is repaired. The message names the restore.

**Test.** `a_transfer_that_lost_blocks_refused_never_runs` and `an_order_that_lost_blocks_refused_never_runs`. Expected to fail: `with_no_observer_a_lone_survivors_backup_keeps_no_block_that_the_ledger_replaced`.
