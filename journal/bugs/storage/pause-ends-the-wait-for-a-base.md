# A pause made replicas give up holding the log

**Found by** the simulator's seed 4100759, before any release had it.

**Cause.** After a restore, a replica copies its snapshot for the observers before it replaces it, and waits 30 s for that at most. Every machine slept for a minute just then, so three replicas gave up as they woke. The blocks after the restore got no records.

**Fix.** The wait is counted second by second, so a pause of any length counts as one.
