# Blocks got no records although both observers had returned

**Found by** an independent test of the fixes to records, on real processes.

**How it showed.** `held/` was full when the observers returned, and they took 25 s over it. 587 commands that were acknowledged meanwhile had no record.

**Cause.** Replicas went on holding entries once there was room, but kept no snapshot from which those could be executed.

**Fix.** In part. The first snapshot after holding resumes becomes the base. The same test then lost 243 commands. Nothing is held until the observers have freed some room, and a snapshot that does not fit then is not tried again.

**Test.** None.
