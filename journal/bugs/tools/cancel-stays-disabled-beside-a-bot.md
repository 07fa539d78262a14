# Cancel stayed disabled while a program quoted

**Found by:** an independent test of the trading page.

**How it showed:** One order placed or cancelled each half second kept an older order's Cancel disabled.

**Cause:** The newest order came first, so each one moved all the older rows.

**Fix:** The oldest comes first.

**Cost:** A new order may be below the fold. A row still waits while older orders keep ending, or while a list that is scrolled to its very end shrinks.

**Test:** "a new order moves no older one's row" in `typescript/test/page.test.ts`.
