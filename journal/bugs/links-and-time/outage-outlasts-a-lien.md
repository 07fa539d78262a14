# An outage that outlasts a lien frees its debtor

**Found by.** The project's own drill `short-fuse`, as listed by the independent review of the journal.

**How it showed.** With a window of 15 s, an outage of 18 s made 448 seizures late. The collateral went home, and the debts stayed.

**Cause.** A lien expires on its own ledger, whether or not the venue is there.

**Fix.** None is possible. A collateral ledger cannot tell a venue that is down from one that is gone, and it must return collateral after
expiry if no seizure is proven. The default window is 30 minutes, and a debtor's lapsed claim is seized at its start.

**Cost.** None.

**What failed on the way.** Stopping expiry while the venue is silent would let a dead venue keep everyone's collateral for ever. Stopping it for a
limited time is only a longer window, which a longer outage passes too. Seizing every loss at once would leave those that arise during the outage.

**Test.** It is a [known limit](../../../docs/guarantees.md#money), and `only_an_outage_longer_than_the_seizure_window_frees_a_debtor` shows its bound.
