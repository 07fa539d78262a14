# Small withdrawals kept a large one waiting

**Found by** [an independent check](../../breaking-the-vault.md#what-is-left). One of 4,000 was unpaid after three refills, while 800 a day passed it.

**Cause.** A refill counts on what the float holds, and the gate let anything that fitted take that first.

**Fix.** From version 7 the gate keeps, for each asset with a queue, the last id at some time. Once that time is two days old, nothing passes a redemption up to that id. A large withdrawal usually waits no longer than that, so small ones seldom notice.

| Option | Why not |
| --- | --- |
| Signers hold back what the float had when the refill was requested | They need a state that is a day old, and those whose nodes lack it would send other reports |
| Signers report only the float's remainder by one and a half targets as payable | It needs no state. But in a run on the vault, most withdrawals would wait for another refill with the tokens already in the float |
| Nothing passes a redemption once half of it is payable | It needs no state either, but one of just over the float would stop all others for a day |
| Nothing passes once `payable` has risen | A gift of one unit to the float would do that |

**Cost.** While no refill can come, as for a week after `vault stop`, small withdrawals wait behind a large one from its third day. A custodian must raise `payable` to its oldest redemption. The state gains 17 bytes for each asset with a queue.

**Test.** `small_redemptions_pass_a_large_one_for_two_days` and `small_withdrawals_keep_no_large_one_waiting`.
