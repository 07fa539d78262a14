# A name whose first address dropped packets could not be reached

**Found by:** a lead of the independent check of the clients, reproduced by the test below.

**How it showed:** Every attempt timed out at the first address, and the second was never tried.

**Cause:** Addresses were tried one after another, and TCP waits far longer than any caller.

**Fix:** Each further address is started 250 ms after the last, or when one fails, and the first to connect is used.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `an_address_that_drops_or_refuses_packets_gives_way_to_the_next`.
