# A keeper ended when its log could not be written

**Found by.** The independent check under stress, script `stress/long-running-commands-and-their-output`.

**How it showed.** On a full disk it renewed once and exited, and its owner lost all credit. SIGHUP ended it too.

**Cause.** It was not treated as a server.

**Fix.** It is one now, and a thread prints its lines or drops them.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_keeper_outlives_a_full_log_and_sighup`.
