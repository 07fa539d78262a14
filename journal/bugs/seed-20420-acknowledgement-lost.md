# Simulator seed 20420 reports a lost acknowledgement

**Found by.** The simulator, among some 800 new seeds from 20000, at commit 6e62f02a.

**How it showed.** The audit found `acknowledgement_lost` on the venue: a request was acknowledged, and is in none of its records. The seed has three
replacements, three moved folders, full disks, a power loss on all five, an impostor and a state that went wrong in memory.

**Cause.** Not traced. It may be a real loss, a false answer from the impostor or the wrong state, or a fault of the simulator. Each new
leader began after a later block than the one before, and the last floor was at block 358.

**Fix.** None yet.

**Cost.** None.

**What failed on the way.** Nothing was tried.

**Test.** `seed_20420_loses_no_acknowledged_command` is expected to fail.
