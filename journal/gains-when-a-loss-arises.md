# Who had gains when a loss arose

Trading goes on while a write-down waits for a price. So [a newcomer](bugs/dead-feed-puts-an-old-deficit-on-a-newcomer.md) can bear an old loss, and [a winner](bugs/trade-with-a-second-key-avoids-a-write-down.md) can move its gain.
Three rules were built as prototypes and run against the venue's tests of write-downs. None was kept.

| Rule | Cures | What went wrong |
| --- | --- | --- |
| Do not wait for marks | The newcomer's test | A gain that rests on the mark gives nothing, and that empty write-down puts off the real one by a minute. `a_write_down_charges_no_loser_in_a_market_whose_feed_is_dead` failed |
| Record gains as the wait begins, and count no more than those | The newcomer's test | A winner hands its gain to a second key, and neither gives anything. `a_gain_that_changes_hands_while_a_write_down_waits_still_gives_its_share` failed |
| Record them, and charge by the record | Both tests | An account with no gain left gave $2,750 as a debt on its collateral |

The last is the one to go on with, if write-downs may take more than gains. The venue cannot tell a gain that was handed over from one that was lost, so an honest trader could be bankrupted by it.
It would have to hold back each share from margin during the wait, store the record, and announce it for the audit.
