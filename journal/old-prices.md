# Prices that turned old together come back together

After a silence, prices may return one at a time. A sweep at the first closes a hedger on half of a move.

**Decision.** A new price for one that is old stays out of force while another that turned old with it has no report. The wait ends after
`price_age_max`. Prices turned old together if they did so within that time, so a feed that died long ago delays nothing.

| Rejected | Why |
| --- | --- |
| Pause the sweep for an account with an awaited price | Prices stand still in a pause, so the missing one would not come into force before the account was closed |
| Skip such an account | The anchors move on, and a real bankruptcy would leave a debt |
| Wait only for the prices that an outage made awaited | That wait runs from the venue's return. Reporters may come back later, or fall silent by themselves |
| One timer for each price | Two legs that waited for a dead third feed would come into force at different times |

**Limit.** A hedge can still lose a leg while the other leg's price is halted, its feed is dead, or it stays [suspect](bugs/links-and-time/suspect-leg-after-an-outage.md).
