# `--found` set a sound log aside during a read error

**Found by:** a reading of the code, and then an independent test of restores.

**How it showed:** `replica --found` ran by mistake on all five folders while reads failed. It refused, but had renamed each log as damaged, and the ledger had no leader once reads worked again.

**Cause:** It opened the store, which repairs it, in order to see whether the folder was empty.

**Fix:** It refuses a folder that lists a snapshot, before it opens anything. A folder with only a log can still be founded, since a replica that was started too early leaves one.

**Test:** `founding_again_during_a_read_error_changes_nothing`.
