# A restored venue liquidates for a short reserve

**Found by** an independent test of restores.

**How it showed.** A trader topped up while the reserve was whole. The reserve then fell short, which liquidated nobody. After a restore of the venue from before the top-up, the trader was liquidated, although the lien and the price were as before.

**Cause,** from reading. `raise_claim` counts the units that the venue forgot as just locked, and so as locked during the shortage.

**Fix.** None: this is open. The statement must say what each lien held when the shortage began.
