# A disputed outage held up stops and closes, but not liquidation

**Found by** an independent test of repairs and power cuts. [The wait for reporters to agree](one-reporters-clock-seizes-a-sound-lien.md) caused it, and no release had it.

**How it showed.** After a power cut, one reporter of three had a wrong clock and another was late, while the link was fresh.

- The mark passed a trader's stop, which waited, and her own close was refused as `prices_stale`. She was then liquidated against the book, for a fee of $943.
- After a cut of two hours, a liquidation filled a maker's order whose dead-man's switch of one hour had run out.

**Cause.** Only incoming orders and `rely_on_links` asked whether the clocks agreed. `close_by_force` did not.

**Fix.** `close_by_force` needs agreement too. The audit allows that wait, also if it began after the power cut.

**Cost.** Liquidation can start up to 30 s later, so an account may go bankrupt meanwhile.

**Later.** A trader who was in breach when the dispute ended was liquidated before her stop fired. In that block stops now go first, as `a_stop_that_waited_for_the_clocks_fires_before_its_owner_is_liquidated` shows.
[So do those beyond one block's budget](../orders/late-stop-loses-to-liquidation.md).

**Test.** `liquidation_waits_as_a_stop_does_while_the_clocks_disagree`, `liquidation_fills_no_order_whose_switch_ran_out_in_a_disputed_outage`, `a_disagreement_puts_off_liquidation_for_no_more_than_30_seconds`, and the audit's `a_liquidation_may_wait_only_while_the_reporters_disagree`.
