# What a funding sample counts

From version 5, a sample fills orders on trial with the matcher's own checks, and then undoes the fills. One mechanism so covers a shared position, a shared margin and a protection.
Samples come at random times with no memory, so an order's expected weight is the time for which it rests.

These options were rejected on paper:

| Option | Why not |
| --- | --- |
| Count only orders that have rested since the last sample | Honest makers replace their quotes many times a second, so a real premium would vanish |
| One random sample in each 5 s | The listings show whether it has been taken. A bid in the last quarter of only those periods that have had none gets 25% of the weight for 3% of the time |
| Out of steps, use the price reached | Dust alone would then set a premium |
| Out of steps, take no sample | Dust that stays would hide the premium for nothing |
| Go on past the dust in later blocks | It would cost every sample its steps again, for as long as it rests |

A leader chooses stamps, so it could choose when samples are taken. That has not been tried.
An order that was cancelled in each block's first round and placed again in its last [was in every sample](bugs/prices/bid-between-rounds-sets-funding.md), until version 6.
