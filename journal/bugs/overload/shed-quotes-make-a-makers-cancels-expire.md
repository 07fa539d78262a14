# Shed quotes make a maker's cancels expire

**Found by:** an independent check of recorded requests.

**How it showed:** Beside a flood of orders, 542 to 638 of 800 cancels of resting orders never ran, and 20 of 20 renewed switches fired. It showed with 50,000 cancels a second from the makers, and not with 20,000.

**Cause:** A cancel of a shed quote removes nothing, so `charge_voids` charges it 16 times. Cancels then queue, the quotes behind them are shed, and that sustains itself.

**Fix:** If it follows a shed order of the same account, it costs what an order does. A free one would let any account take four fifths of the thread.

**Cost:** Such cancels can take half of the thread, where they took a fifth.

**Test:** `cancels_of_shed_quotes_keep_up_beside_a_flood_of_orders`.

**Still open:** Cancels that need more than that half still queue. With a load average near 190, a rerun lost 22 of 800 cancels, and no switch fired.
A signer's commands stay in order, so its real cancels cannot pass its void ones, and only execution tells them apart. Any larger share comes out of the orders', for any account that has its own orders shed.
Expected to fail: `cancels_of_shed_quotes_keep_up_although_they_need_most_of_the_thread`.
