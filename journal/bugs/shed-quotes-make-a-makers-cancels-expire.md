# Shed quotes make a maker's cancels expire

**Found by:** an independent check of recorded requests.

**How it showed:** Beside a flood of orders, 542 to 638 of 800 cancels of resting orders never ran, and 20 of 20 renewed switches fired. It showed with 50,000 cancels a second from the makers, and not with 20,000.

**Cause, by reading:** A cancel of a shed quote removes nothing, so `charge_voids` charges it 16 times. Cancels then queue, the quotes behind them are shed, and that sustains itself.

**Fix:** None yet, and it has no test.
