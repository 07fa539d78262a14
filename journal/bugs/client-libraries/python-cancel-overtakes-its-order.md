# A Python client's cancel overtook its order

**How it showed:** Of 300 orders that were cancelled without waiting for their answers, 33 stayed open.

**Cause:** Each command was an HTTP request of its own, and each call read what it needed before it signed.

**Fix:** [Commands go over the WebSocket](../../commands-in-order.md), in the order that their calls began.

**Test:** python/tests/test_order_of_commands.py.
