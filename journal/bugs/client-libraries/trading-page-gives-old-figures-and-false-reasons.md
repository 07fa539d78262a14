# The trading page gave old figures and false reasons

**Found by** an independent test in a browser.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With the gateway paused, an account that was already liquidated was told how much more it could lose | The warning and its dialog ignored a failed read | Both say that they are not current, and the warning gives no figure |
| A bankrupt trader was told that "a bankrupt account on the other side had to be closed" | One reason served both sides of a deleveraging | The taker has its own |
| With its ledger paused, an account with funds was told that it had none. So was a sub-account whose parent had some | The dialog ignored a ledger's `error` | It shows the error, and tells a sub-account how its parent can lock |
| A position's price was in doubt, and the page of another market said "live" | Only the shown market's doubt was looked at | A warning names each such market |
| On a phone, the pinned warning vanished at a liquidation, and the loss was off the screen | Only the margin warning was pinned | All warnings and the loss are pinned |

**Tests.** "a warning and its dialog say when they are not current", the three after it, and "in a crash a phone warns, adds margin within a budget, and accounts for what was taken".
