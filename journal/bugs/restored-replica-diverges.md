# The replica that a venue was restored on diverges

**Found by:** the simulator, in 3 of about 4,400 seeds.

**How it showed:** At c26deefc, in seeds 930043, 932571 and 933595, that replica's state differed from three peers' about a second after the first election. It rebuilt itself from them. Each seed repeats.

**Cause:** Not traced. Its peers start from a snapshot, so one suspect is state that a snapshot leaves out. The peers would then be the ones in the wrong.

**Fix:** None was tried.

**Test:** None.
