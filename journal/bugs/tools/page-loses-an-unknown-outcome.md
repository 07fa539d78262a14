# The page let an unknown outcome be forgotten

**Found by:** an independent test of the trading page.

**How it showed:** Find out failed if it was pressed 15 s after it appeared. A reload lost the warning altogether, and Find out did not say that the rest of a partly filled order was cancelled.

**Cause:** The page never asked by itself, though a result is kept for only about 25 s. It kept the command only in memory.

**Fix:** It resends each second until it knows. Each command is in the tab's session storage from before it leaves until it is settled, through the client's `beforeSending`.

**Cost:** One write to that storage before each command. A tab that is closed still loses its commands. Sharing them between tabs would let one resend an order that another had given up as shed.

**Test:** "an outcome that a reload interrupts is found out unasked, with what did not fill" in `typescript/test/page.test.ts`.
