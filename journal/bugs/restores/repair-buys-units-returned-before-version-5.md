# A repair buys held units that were sent back before version 5

**Found by:** an independent test of upgrades, script `repair-buys-held-units-returned-before-the-activation`.

**How it showed:** Under version 4, a collateral ledger was restored while units were held, and the wrong price was taken back. After the activation and a repair, the owner had $20,659 of cash in place of 206.59 FERRO.

**Cause:** `note_returns` in `collateral/statement.rs` records returns only from version 5, since version 4's state is fixed. A repair pays cash for any return that it has no record of.

**Fix:** Open. In version 4's totals and outbox, a return looks like any other payout. The activation could treat them all as returns, but a repair would then send gains that rest on a [shortfall](../../shortfalls.md) past the hold. That loses others' money, while this owner gets its units' value at a sure price.
Two prototypes sent again every undelivered payout, or as much as had been seized from its owner. Both passed this test and those of statements and shortfalls. Neither was kept, since both also send ordinary payouts. No test shows that harm yet.

**Test:** `a_return_from_before_version_5_that_its_ledger_never_got_is_sent_again` in the venue's `repair/held.rs`, which is expected to fail.
