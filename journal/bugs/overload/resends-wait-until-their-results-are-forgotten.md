# Resends wait until their results are forgotten

**Found by:** an independent check of recorded requests.

**How it showed:** A gateway was killed in overload, and 1,000 traders resent their transfers 8 s before the deadlines. All had run, but about 970 got `outcome_forgotten`.

**Cause:** `Intake::admit_one` queues all of a gateway's resends under the one signer `COPIES`.

**Fix:** Each signer's copies have a queue of their own, apart from its new commands.

**Cost:** Replays get as many turns within their connection's share as fresh keys do.

**Test:** `each_signers_resend_has_a_turn_of_its_own_on_a_busy_connection`.
