# A stop is refused at a bid that the liquidation then takes

**Found by** an independent test of money on an aged deployment of 0.5.0.

**How it showed.** A trader on $12,500 of FERRO was long $40,000 each of SOL and ETH, with a stop on ETH. ETH fell 25%, and the best bid was 2.7% under the mark. The stop did not fill, and the liquidation took that bid for a fee of $112. On SALT the stop filled, for $13.

**Cause,** from reading. `keeps_ratio` judges the stop by equity, after the haircut. `room_to_close` judges the liquidation by solvency.

**Still open.** No fix has been tried.

**Test.** None.
