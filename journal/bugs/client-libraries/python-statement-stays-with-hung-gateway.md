# A Python statement stayed with a hung gateway

**Found by:** a lead of the independent check of public reports, which a later check confirmed.

**How it showed:** `statement` waited five minutes and failed, though a second gateway was well.

**Cause:** Slow routes allowed 300 s or 120 s of silence, whatever the patience.

**Fix:** While such an answer stands still, the client asks the gateway's `/health`, and leaves if that is silent too. A statement may be
silent for 40 s, as on the command line, or for a longer patience.

**Cost:** One more request a second while it waits.

**What failed on the way:** Nothing.

**Test:** `test_a_hung_gateway_is_left_within_the_patience_even_for_a_statement`.
