# Short outages put off lapses for ever

**Found by.** The independent check of version 3's money rules.

**How it showed.** With a stall of 2.3 s in every 30 s, no last seizure was made, and all of a halted loser's collateral
went home.

**Cause.** Every outage began the 30 s wait again. The last seizure also waited for any price in doubt, though no report
ends a halt.

**Fix.** An outage shorter than the wait does not renew one that is running. The last seizure waits only for an `old`
price.

**Cost.** A short outage near the end of a wait gets only what is left of it, [but for top-ups](second-outage-cuts-the-wait-for-top-ups.md).

**What failed on the way.** Nothing.

**Test.** `short_outages_do_not_put_off_the_last_seizure`, `short_outages_do_not_keep_an_expired_lien_excused`,
`a_halt_does_not_make_the_last_seizure_wait_after_an_outage`.
