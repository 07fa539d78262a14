# In Python, `release_all` and a bot got in each other's way

Found by an independent test of the clients.

**How it showed.** Once an order waited for `release_all`, cancels waited up to 5 s behind it, and a dead-man's switch fired. While an unrelated ledger was dark, the bot's orders ended every `release_all`.

**Cause.** [An earlier fix](../client-libraries/python-order-overtakes-set-leverage.md) put releases in line. A cancel may pass them but not an order, and a call that was still reading lost its place.

**Fix.** Cancels and exits matter most, then releases, then new risk. A cancel that has waited for a fortieth of its life drops the orders ahead of it if they all open risk, and otherwise the releases. An order that opens risk never ends the releases.

**Cost.** While a ledger is dark, such orders wait up to 3 s for the read, and may expire unsent.

**Test.** `python/tests/test_release_all.py`.
