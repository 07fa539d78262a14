# Scenarios that had never been run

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

Three more runs, with the venue killed for 5, 10 and 15 s, put the line where the design does. Outages of 7.6, 15.7 and
18.7 s, against the window of 15 s, made 0, 15 and 447 of about 19,000 seizures late.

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

## Five more

Each was run once at 89f50fa, as written and timed, on 32 cores that other builds were sharing. Every audit was clean, and
no seizure was late. They also passed as `scripts/drills` scales them, on two cores each, in 36 to 78 s.

| In `drills/` | What was new | Result | Liquidated | Proof p99 | Longest outage |
| --- | --- | --- | --- | --- | --- |
| `time-warp` | Most or all of a ledger's clocks jump (+10 min, −3 days, +40 days), each time across an election; 40,000 traders in 3 markets | passed | 12,321 | 40 ms | 0.3 s |
| `whipsaw` | Five sudden moves of 11% to 45%, both ways, one of them unseen behind a silent price feed; 70,000 equal traders in 2 markets | passed | 36,649 | 90 ms | 0.3 s |
| `long-sleep` | All three ledgers paused for longer than the seizure window, with seizures in the relays; the venue wakes first | passed | 3,444 | 167 ms | 14.9 s, of which 14 s is the pause |
| `moving-house` | 100 liens to a trader, 60,000 proofs waiting each way behind a cap, and six leaders' disks lost in 23 s | passed | 500 | 46 ms | 0.06 s |
| `bare-majority` | Two replicas of every ledger out from the start, and a third by turns; 1,000 markets and a fivefold surge | **missed `liquidated_min`** | 1,821 | 1,991 ms | 2.4 s |

**The miss was the file's, and so was a second one.** It asked for 2,000 liquidations, which was a guess at what a 14%
fall in 600 of the markets does to accounts at six to eight times their credit. The bound became 1,000, which would pass
with 45% of the breaches missed. Then f5a79e0 made it 1,500 to 2,200, from a model that gave 1,810 ± 50, without a run.
The first run of that, at the scale of 0.1 that `scripts/drills` uses, liquidated 221 against a most of 220.

Nobody was liquidated wrongly. The audit values each account from its own books, at every breach and forced close, and
reports `false_breach` if the account had its margin. It found none, there or in any run below. The bound had allowed
for an average population, but the seed fixes the population, and at a tenth of the size seed 35 draws a weak one.
A second model repeats the planner's draws and counts the longs below maintenance margin after the fall, with no trading.
Over 1,000 seeds at that scale it gives 187 to 196, by the opening fee, with a standard deviation of 12.5. Seed 35 is
in about the top tenth. The runs were made at f1c9ba9, untimed, at a load average of 70 to 110 on 32 cores.

| Scale | Seed | Model, from no opening fee to the taker's | Liquidated in each run |
| --- | --- | --- | --- |
| 0.1 | 35 | 203 to 215 | 206, 209, 215, 216, 217, 217, 220, 220, 220, 221, 224, 230 |
| 0.1 | 1 to 6 | 174 to 215 | 204, 199, 214, 183, 201, 209 |
| 1 | 35 | 1,856 to 1,943 | 1,835, 1,839, 1,896 |
| 1 | 1 | 1,911 to 1,986 | 1,904 |

So the file's seed gives 218 ± 6 at a tenth, and three of those twelve runs missed the most of 220. Runs fall up to 7%
outside the model's range, above it at a tenth and below it at full size. The likely cause, not traced, is the orders and
top-ups that the model leaves out, which depend on timing.

The bounds are now 1,650 and 2,500. The least is 9% under the lowest run at full size, and the most is five standard
deviations over the mean at a tenth. They catch a gross error in the count; the audit judges each liquidation. Three more
runs, made after they were chosen, passed with 215, 220 and 1,824. Nothing else in the five was changed.

**`bare-majority` met P5 by 9 ms.** A ledger whose third replica had just come back took 1 to 2 s more to serve, and the
drill counts that time. The likely cause, from reading and not from a trace, is the wait between failed elections, which has
doubled several times by then, beside the returning replica's replay. Loading takes 32 s at any scale, so it goes by the number of markets.
