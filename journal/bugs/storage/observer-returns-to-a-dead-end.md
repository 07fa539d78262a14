# An observer seeded the same dead end for ever

**Found by** the simulator's seed 4100100, before any release had it.

**Cause.** A new copy begins as early as any replica's log allows. After a restore, one replica still held the log from the founding up to a block that no replica continued.
The observer's copy got stuck there, and each new copy began from the founding again, since a restored ledger allows any seed.

**Fix.** A seed that leads to the same dead end twice is passed over once. Passing it over at the first dead end would skip blocks whenever a slow observer only lost its place.

Seed 4100396 looked alike, and was the simulator's fault. A block's three holders lost their disks in turn while one observer was away, and the other had a flipped bit, so no machine had that block.
A spoiled disk now counts towards the limit of two until the sound observer has the blocks that it lost. Sparing only the fifth disk did not do, since a replica that catches up from a snapshot never has the block.
