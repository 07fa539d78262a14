# Three retired link keys can force one repair (a known limit)

**Found by** an independent reading of the docs.

**How it showed.** The guarantees said that retired keys prove nothing, and the protocol's page said that they can force one repair. Release 708256d had both sentences, and its code did the second, as today's does.

**Cause.** A receiver takes a freeze, or a second handover, from any keys since the last repair. A thief of three keys can hand the link over to keys of its own, and the true ledger then has only retired ones with which to say so.

**Fix.** None exists. Take two histories. In one, a ledger hands over from keys A to B, and a thief who later gets A signs a freeze. In the other, a thief who has A hands over to B, and the true ledger signs that freeze.
The receiver gets the same bytes in the same order. If it ignores them, the thief in the second goes on proving false locks, against the promise that a link on which a false message was applied freezes.
A freeze moves no money, so that side was kept. Retired keys prove no message, and after the repair they cannot freeze the link again.

**Cost.** None.

**What failed on the way.** With retired keys ignored, `keys_that_a_forged_handover_retired_can_still_freeze_the_link` fails, and the false credit stays. A time limit on retired keys only moves the choice: a thief who also holds up the relays for that long would keep the link.

**Test.** `retired_keys_force_one_repair_that_moves_no_money_and_no_second`, in the venue crate.
