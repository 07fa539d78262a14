# A large account's preview has empty lists

**Found by:** the project's own journal, which listed it as a known fault.

**How it showed:** The preview of an account with more than 1,000 orders, claims and seizures shows none of them, and does not say so.

**Cause:** A preview runs between blocks, so its work is limited. It has no field to say that the lists were left out.

**Fix:** None yet. Its margin and positions are whole, and a read of the account has the lists.

**Test:** `a_large_accounts_preview_does_not_show_it_without_orders` in `venue`, which is expected to fail.
