# An observer began a damaged base again for ever

**Found by** the simulator's seed 4200886, before any release had it.

**Cause.** One replica still held a base, and a bit had flipped in one of its later pieces. It sent the first pieces and then stopped. The observer threw the seed away, asked all five again, and got the same base.

**Fix.** A replica removes its base when it finds a piece damaged.
