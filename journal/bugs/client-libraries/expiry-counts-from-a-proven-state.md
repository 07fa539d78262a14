# An order's expiry counted from the last proven state

Found by an independent test of proven reads.

**How it showed.** Through a gateway, `--expires-in` came up to a second early. With the relays down, such an order could not be placed.

**Cause.** The venue's clock was taken from a proven read.

**Fix.** It is the clock that deadlines use.

**Cost.** None.

**Test.** `on_a_dark_link_a_keeper_is_revoked_and_an_exit_is_placed`.
