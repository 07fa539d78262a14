# What wall clocks may decide after an outage

[Timed reports](timed-reports.md) give an estimate of each ledger's height after a power cut. Version 5 uses it for less, and trusts no minority with it.

- **Credit needs no clock.** Reads and orders count nothing on a link until it echoes the new term.
- **Acting against a trader goes by the estimate,** since waiting can be undone and a seizure cannot.
- **The estimate needs agreement.** With an honest majority, some honest clock has gained no more than the least figure that a majority stays within.
  Another has gained at least the greatest figure that more than a minority reaches. If the two are within 30 s, the first is taken. Otherwise the venue waits for more reporters.

Orders do not fill during that wait, since a dead-man's switch may have run out. The reporter who disagrees could cause the same by saying nothing, which leaves every price old.
[Liquidations and closes for a lapse wait too](bugs/links-and-time/liquidation-in-a-disputed-outage.md). Seizures for debts and the sweep of bankrupt accounts go on, since they meet no order.

## Options

| Option | Outcome |
| --- | --- |
| Lapse every claim until its link answers | [Built earlier, and undone](bugs/links-and-time/power-cut-lapses-every-claim.md): the rules seized from solvent traders |
| Show no credit, and leave it in equity | Equity would still show an expired lien's credit |
| Show credit again once the reporters agree | Wrong when their clocks stopped with the venue's |
| Wait out the whole grace for agreement | One slow clock and one silent reporter would keep an unbacked position for 15 minutes |

## What no rule can fix

In each row the venue gets the same blocks in both cases, so it must treat them alike. Both need a link that stays dark.

| One case | The other | Choice | Expected to fail |
| --- | --- | --- | --- |
| A short cut, one clock ahead, one reporter silent | A long cut, one clock stopped, one reporter silent | Close after 30 s, since margin must be backed | `a_wrong_clock_a_silent_reporter_and_a_dark_link_together_close_out_nobody` |
| A short cut with right clocks | A long cut that the venue's and most reporters' clocks lost | Keep positions for half a window. Closing them would make every power cut with a late relay close every trader | `no_position_outlives_its_lien_although_every_clock_lost_the_outage` |

The first row holds for dead-man's switches on any link, since a ledger that shows no time passed may have been stopped too.
The second needs the other ledgers to be dark too, or to have stopped. If two kept running, their heights would show the lost time. That would narrow the case, and has not been built.
