# A double click closed a second position

**Found by:** an independent test of the trading page.

**How it showed:** Two clicks on Close, 250 ms apart, closed two positions. Cancel did the same to two orders.

**Cause:** The first row went, and the next row's button moved under the pointer. Each button guarded only its own command.

**Fix:** A button that closes or cancels takes no click just after it appears or moves, whatever moved it. Cancel all is above the rows, where it stays still.

**Cost:** Such a button waits 0.7 s. While a program changes the orders faster than that, only Cancel all can be used.

**Test:** "a second click does not reach the row that has moved under it" in `typescript/test/page.test.ts`.
