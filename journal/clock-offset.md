# A ledger that is ahead of its clocks

## The problem

A new leader started from the later of the last stamp and the median wall clock. After clocks had run an hour ahead and
been set right, the last stamp always won, so an outage took no time. On real machines 54 expired liens gave credit
for 17 s.

## Options

| Option | Outcome |
| --- | --- |
| Run slow until the wall clocks catch up | Rejected. The height bound allows 0.1%, so an hour takes six weeks |
| Measure the outage on boot-time clocks | Kept as a lower bound only. They do not survive a reboot |
| Record the offset in each block, and add it at the next term | Chosen. It costs 8 bytes a block and four notes a `pace` |
| Also keep the offset when wall clocks jump forward within a term | Rejected. Clocks that boot in 1970 and are then set right would throw the ledger 57 years ahead |

Within a term, nothing changes unless three clocks agree. The median of those that answer would let two wrong clocks
step the ledger whenever two other replicas were down. A reading that took over a second is dropped, or a pause of the
whole ledger would look like clocks that are behind.

## Later

Clocks that were behind, and were set right while the ledger was down, put it ahead by as much. That was thought safe, and
[closed solvent traders](bugs/links-and-time/clocks-set-right-put-the-ledger-ahead.md). The offset is now added only after a reboot, and at the venue
not even then, since [its reporters time outages](timed-reports.md).
