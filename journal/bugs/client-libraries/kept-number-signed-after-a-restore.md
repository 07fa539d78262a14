# A number that a program had kept was signed for another market after a restore

**Found by:** reading the clients, after `operators/markets_renumbered`.

**How it showed:** A program kept DOGE's id. The venue was restored and PEPE got that id, and the program's next order was signed for PEPE.
Assets were the same.

**Cause:** Commands carry ids. The Rust client checked none, and Python only those that came with a `Market`.

**Fix:** Each client remembers the name under which it first met an id from after the founding, and compares that with its ledger's before
it signs. In Rust, later commands wait behind that read, so no cancel overtakes its order.

**Cost:** One read a second for a client that signs such ids, during which its other commands wait. After a renumbering, a Rust program must
call `confirm_names` or `adopt_names`.

**What failed on the way:** Taking the newest listings as the meaning would let a program that only reads prices lose the check.

An independent check then found that the first fix also refused a keeper's revocation, and left a running Python client no way to use the
numbers in its own positions. Revocations are now not checked, and Python has `adopt_names` too.

**Test:** `a_kept_number_is_not_signed_once_it_has_gone_to_another_market`,
`a_running_client_does_not_find_an_asset_by_a_number_that_has_gone_to_another` and
`test_a_number_that_a_program_has_kept_is_not_signed_for_another`.

**A known limit:** A new process that is given a bare number, with no file or one that was refreshed since, cannot know what it once meant: the
same call is right for a program that means the new market. Nor can the ledger avoid the number, since its restored state is the same
whatever it has forgotten.
`test_a_number_kept_between_runs_changes_meaning_only_with_the_file` shows the bound.
