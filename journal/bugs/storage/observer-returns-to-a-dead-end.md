# An observer seeded the same dead end for ever

**Found by** the simulator's seed 4100100, before any release had it.

**Cause.** A new copy begins as early as any replica's log allows. After a restore, one replica still held the log from the founding up to a block that no replica continued.
The observer's copy got stuck there, and each new copy began from the founding again, since a restored ledger allows any seed.

**Fix.** A seed that leads to the same dead end twice is passed over once. Passing it over at the first dead end would skip blocks whenever a slow observer only lost its place.

Seed 4100396 looked alike, and has another cause. A block's three holders lost their disks in turn while one observer was away, and the other had a flipped bit, so no machine had that block.
The simulator avoided that case for a while. It now meets it, and ends such a run under a count of its own. Any other loss of a record fails the seed.
