# In lasting overload through a gateway, the venue served nothing

**Found by:** the independent check of known faults, script `known/j5-overload-through-a-gateway`.

**How it showed:** Trades fell from 6,000 a second to none, and a million commands passed their deadlines.

**Cause:** The gateway stopped reading a connection below the point where it would shed, so commands grew old in the client's queue.

**Fix:** A connection that has been full for 2 s is read again, and what does not fit is refused before its signature is checked. Cancels
have room of their own.

**Cost:** A client that keeps over 1 MiB in flight for 2 s now gets `overloaded`.

**What failed on the way:** Nothing.

**Test:** `a_burst_waits_and_lasting_overload_is_shed_but_for_cancels`.
