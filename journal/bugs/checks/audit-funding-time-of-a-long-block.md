# The audit gave a block's time to the wrong period of funding

**Found by** the independent run of 4,000 simulator seeds, seed 22272.

**How it showed.** A block of 1.152 s paid funding, and the audit reported `wrong_funding`.

**Cause.** The venue adds a block's time before it pays and before any command. The audit added it at the block's end. Its tolerance hid the difference unless the block was long.

**Fix.** The audit adds the time before the block's first payment or operation. The tolerance is unchanged.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_long_block_pays_for_its_own_time` in `crates/checks/audit/tests/audit/false_alarms.rs`. `one_that_charges_ten_times_the_funding` had the mistake in its expected text, 8.9 s for an interval of 9 s.
