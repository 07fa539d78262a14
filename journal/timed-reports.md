# Reports that carry time

## The problem

Only wall clocks run while the venue's machines are off, and a report said nothing of when it was made. On real processes:

- With a window of 20 s, clocks that lost most of a power cut left $11,760 of credit for 9 s with nothing locked.
- Clocks that came back 20 s behind, and a relay 45 s late, closed a solvent trader.
- Reports that were all held up for 20 s set the mark.

The first two pull opposite ways, and the venue's own clocks cannot tell them apart.

## The design

A majority of the reporters is trusted already, and after an outage no price counts until it has spoken. So each report carries an echo of a block, from which
its age counts, and the reporter's wall clock. What that clock gains on the stamps across an outage is the time that they missed.

The clock was read between the echo and the block that takes the report. The venue subtracts the least lead before the outage from the most after it, so it errs
long, by the ages of two reports. The audit takes the opposite ends, and requires at least that.

## Options

All but the first row were reasoned, and not built.

| Option | Outcome |
| --- | --- |
| Guess a report's age from its deadline | Version 3. It cannot see reports that are all held up alike |
| Move the stamp by the reporters' time | A stamp never falls, so one liar among the first three could expire every deadline for good. Only the bounds move |
| Fix the time once the first majority is heard | One wrong clock among them would close everyone on a late link. And when the venue's clocks are set right a minute after boot, its stamps step and the time counts twice. So the answer follows the latest reports, and may fall |
| Follow every report exactly | The bound would move back and forth by a report's age. A reading stands until a later one contradicts it |
| Keep the time in the venue alone | Events, views and the leader's checks would show another bound than the rules use. Each link stores it, and forgets it at its next echo |
| End the doubt once the outage is timed | Reporters on the venue's machines lose the same time. The limit of half a window stays, for that case |
| Read a block before each report | An overloaded venue may shed reads, and never sheds reports. The Rust client echoes its last receipt, and reads only after 0.5 s or a refusal |

## What an independent check broke

- The 30 s for which a lien that may have expired is excused ran from the outage. With the reporters 40 s late, one liar of three closed a solvent trader in the block that took its report. They now also run from the first majority.
- A reporter's last report to arrive replaced its others. One that a gateway held for 9.95 s put the mark back, and made it old 100 ms later. Ordering by echo alone could drop a newer report, so both times must be older.

## What is left

- A clock that went back with the venue's is ignored if that shows. If too few are left, every lien may have expired, as in version 3.
- [Version 5](disputed-outages.md) waits for reporters who disagree, and shows no credit until a link answers.

## The bound after an outage

A term's first block says what its leader knows of the downtime:

| Downtime | When | Until a link echoes that term, its bound |
| --- | --- | --- |
| Measured | The leader's boot-time clock, or those of two replicas, ran through it, and it was no restore | Runs on by the formula |
| Estimated | Not so | Is 2^52 higher for half a seizure window, and then 30 days higher, so that every lien [may have expired](../docs/collateral.md#after-an-outage) |
| Unknown | Not so, and the median wall clock is over 2 s behind what was counted | The same if the reporters can time it, and otherwise 30 days higher at once |

The bound less 2^52 is the **estimate**. Every claim is then at best `expiring`, which warns its owner, and the estimate decides whether it has lapsed or may have expired.
A further outage or a restored venue's hold neither renews the half window nor uses it up.

The reporters correct the estimate. Each report carries its reporter's wall clock, and what that has gained on the stamps across the outage is time that they missed.
The venue adds the least gain that a majority does not exceed, in the block in which prices first count again. It follows later reports too, and never moves a stamp.
