# A closed venue never accepted a jump, so its repair was refused for ever

**Found by** the simulator, seed 4100845 at `80a5ce8d`.

**How it showed.** After a restore, `plan-repair` kept saying that a price was suspect. The venue listed that price as `old`, and `doctor` said to start the feeds, which were running.

**Cause.** A closed venue keeps its backup's prices in force, so each is old once the reporters have moved at all. An old price starts its hold again in every block, so a later jump never lasted its minute.
The repair waited for the price, and the reopening for the repair. `confirm-price` would have worked, but no listing showed the price to confirm.

**Fix.** While the venue is closed, a jump that is held back shows as `suspect`, and its hold runs. That goes for marks too.
`doctor` no longer calls a closed venue's old prices an error while a majority reports.

**Not chosen.** Let the hold run under `old`. A jump of over tenfold would still have been hidden, and the audit could not have told when a hold began.

A sweep's pause and a wait for other old prices also restart a hold. Both end by themselves, so they stay as they are.

**Test.** `a_closed_venue_accepts_a_jump_after_a_minute` and `a_closed_venue_shows_a_jump_that_the_operators_must_confirm`, in `crates/rules/venues/tests/repair/values.rs`.
