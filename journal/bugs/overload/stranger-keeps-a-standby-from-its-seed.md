# A stranger could keep a new standby from its seed

**Found by:** the project's own review, and an independent test under load.

**How it showed:** One connection to each replica asked for two seeds and read nothing. A standby had no copy after 45 s.

**Cause:** A seed kept its turn while its reader read nothing, and nobody could wait for one.

**Fix:** Callers wait, and hold their turns [on a lease](../../shared-pools.md) that reading renews.

**Cost:** A standby that reads under 1 MB a second loses its seed if both turns are taken and a third caller waits.

**Test:** `a_standby_gets_its_seed_beside_strangers_who_read_none_of_theirs` in `replica`.

**Still open:** A standby waits 8 s at a replica. Strangers at about six addresses, or on as many connections from the standby's own, can keep the queue longer than that.
