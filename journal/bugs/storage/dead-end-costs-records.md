# A seed that led to a dead end cost both observers their records

**Found by** the simulator's seed 4200387, before any release had it.

**Cause.** After a restore, a replica that had been away still held the log from the founding up to block 120, and the others' base was at 134. Both observers loaded the founding state, which drops every later record.
They made the records up to 120 again, [passed over that seed](observer-returns-to-a-dead-end.md), and went on from the base. They had had the blocks in between, and now nobody did.

**Fix.** A new copy is loaded only once its log has passed the end of the old one, or the restore. A dead end then costs nothing. The newest snapshot, which is the last resort, is loaded at once, and so is a copy with over 1 GiB of log.

Trying the base before the founding would have cured this seed, but a base can lead to a dead end too. Keeping the later records while an earlier state is loaded would cure the whole kind, at the price of a shelf that is written in its middle.
