# `doctor` missed an old replica with an empty disk

**Found by:** the first rolling upgrade from 0.3.0.

**How it showed:** A replica of 0.3.0 with an empty disk could never join a ledger of version 5, and `doctor` said only that it was rejoining.

**Cause:** A replica said which version it supports only in a query, and one with no state answers no query.

**Fix:** The stream has a call, `Supported`, that needs no state. A replica that reads the query but not that call is of 0.3.0.

**Cost:** One more call in the stream's protocol.

**Test:** `ledgers_of_the_previous_release_are_upgraded_and_activated_while_they_trade`.
