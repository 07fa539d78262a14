# A gateway that could not hear the venue denied a filled order

**Found by:** three independent checks, with the scripts `clients/ccxt-recipe-doubles-an-order`, `record/silent-venue-denies-order` and
`history/order-status-while-venue-silent`.

**How it showed:** After a timeout, fetching the order gave `no_such_order` or `open`, so a program that followed the docs bought twice.

**Cause:** `Archive::catch_up` reported silence as a `bool`, which every caller dropped.

**Fix:** It returns a `Reach` that must be used. An order or an explanation that may have changed gets 503. Lists carry
`tidewater-history-only`, and the command line warns of it. A gateway that hears no ledger at all refuses `fills`, `orders/finished` and
`collateral`. The clock and `Status` are refused for a silent ledger.

**Cost:** An open order cannot be read while the venue is silent.

**What failed on the way:** Refusing every list while the venue is silent was rejected, since the released docs promise stored fills then.

**Test:** `without_the_venue_no_order_is_denied_or_called_open_and_lists_are_marked`.
