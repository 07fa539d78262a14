# An unrelated cancel bars a shed close

**Found by:** an independent test of cancels in overload.

**How it showed:** While another program with the same key cancelled other orders, 85 closes were refused for good as `overloaded`.

**Cause:** Any cancel barred all of its signer's shed orders, and a gateway's clients share its connection to the leader.

**Fix:** A command that opens no risk is barred only by a cancel of all orders, or of its market, group or client id.

**Cost:** Up to about 25 MB more at a gateway or leader in overload, and a hash for each cancel. A cancel spares only its signer's newest 64, which bounds its work.

**Test:** `a_shed_close_is_barred_only_by_a_cancel_that_could_remove_it`.

**Second fix:** An independent test of a record of requests found that a sub-account's `cancel_all` barred its parent's stops, and that the names' Bloom filter matched most cancels once a batch had dozens of client ids. Each name is now a hash of four bytes that covers the account, and eight names count as one more order toward the limits. The tests are `a_cancel_for_another_account_bars_no_shed_close` and `a_cancel_of_another_client_id_bars_no_large_batch_of_closes`.
