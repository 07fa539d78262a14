# The first proof after a power cut sent a lock home

**Found by** an independent test of lagging links.

**How it showed.** In 6 of 18 power cuts of unknown length, a lock of three days lapsed on arrival.

**Cause.** The leader judges a proof by the last executed state. Until the term's first block had run, that knew of no outage, so the lock did not wait for an echo.

**Fix.** After an outage that no steady clock measured, the venue's leader admits no message until that block has run.

**Cost.** A relay may have to try once more. An ordinary change of leader is not affected.

**Test.** `after_a_power_cut_the_venue_admits_no_message_until_its_first_block_has_run`, in the replica crate.
