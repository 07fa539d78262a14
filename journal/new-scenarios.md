# Five scenarios that had never been run

The drill and the system had been tuned on the same few files. These five were written from the scenario format alone,
and each was run once at de0a9e9, as written, with `--untimed`. The machine had 32 cores and a load average of 130 to
190, so the times below say little about speed, and the timed expectations were skipped. Several would have been missed.

## The first runs

| In `drills/` | What was new | Audit | Result | Liquidated |
| --- | --- | --- | --- | --- |
| `squeeze` | 1 ledger, 1 market, 97% long, prices up 80% during a stall and a wiped leader | clean | passed | 1,053 |
| `wide` | 6 ledgers, one of them empty; 300 markets; collateral down 75% behind a stopped link | clean | passed | 2,899 |
| `lopsided` | 400 traders, skews of 2 and 3, 100 orders a signature, mixes of a single kind | clean | passed | 0 |
| `pile-up` | 15 overlapping events, with round trips of 120 ms | clean | **missed `events`** | 23,376 |
| `short-fuse` | Lives of 25 to 55 s, a 15 s window, a stall, and the whole venue killed | clean | **448 late seizures** | 1,570 |

None of the five files has been changed since.

## `pile-up`: a fault in the drill

It kills the leader of a stalled ledger. That leader has stepped down, so the drill waited for an election that could
not come. The same code had a quieter fault: an event on *followers* also waited, for the whole of its time, and then
counted as staged. Now an event waits for a leader only while a majority could elect one, and for at most half of its
time. After that it takes whoever led last. The second run passed, and
`drills::the_leader_of_a_stalled_ledger_can_be_killed` covers it.

## `short-fuse`: a restart that outlasted the window

The venue is killed for 5 s. It had no snapshot but its first, so every replica replayed about 32 MiB of log, which
took 5.7 core-seconds each, 2.2 of them in execution. An outage longer than the seizure window makes seizures late by
design, and the audit found their reversal right.

| Run | Restart until leading | Outage | Late seizures |
| --- | --- | --- | --- |
| First | not noted | 18.4 s | 448 |
| Second | 11 s | 17.7 s | 219 |
| Third, to measure the replay | 3 s | 8.8 s | 0 |

Nothing that bears on replay changed between the second and the third; the third got more of the processor. So this is
**explained, and not fixed**. A floor lower than 32 MiB between snapshots would shorten the replay of a small state, but
it also changes when collateral ledgers take snapshots at full size, and that was not measured. The default window is
30 minutes. This drill can still miss on a starved machine.

## Small probes

The refusals in those runs suggested that the traders were not always sensible, and a stale link excuses that. So
27 files of 12 to 25 s were run too, most with one odd setting and no fault.

| Probe | Before | After | Cause |
| --- | --- | --- | --- |
| Half of the orders reduce-only, 20 to a signature | 89.5% accepted | 99.5% | A batch closed the same position many times |
| `drills/slide.toml` | 71.7% accepted, so **missed `traffic`**; 56% of market orders filled | 89.6%; 85% | Takers kept coming back to books that liquidations had just emptied |
| All five replicas back on old disks | exit 3, `acknowledgement_lost` | left alone | Right: the promise assumes at most two, and the audit says so |
| `long_share = 1.0` | refused | left alone | Every position needs a counterparty |
| 600 positions in 300 markets | 413 were opened | left alone | A market that draws only one side is left out. The report gives the true count |
| Round trips of 300 ms | 10% of orders not served, nearly all `link_stale` | left alone | Probably the echo, which takes several round trips, nearing `stale_after` |

The rest passed.
