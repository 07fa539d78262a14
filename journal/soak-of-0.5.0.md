# An hour's soak at full size

## The question

No soak has run at full size since records moved to observers, and rows began to be saved as differences. It needs all 32 threads of a machine for over an hour, so it gets a machine to itself.

1. Is the audit clean after an hour of the brief's load, with a random fault about every half minute?
2. Do each role's memory and the voters' disks stay level?
