# A release seized for a paper loss at a halted price

**Found by.** The independent check of the money rules, script `money/release-seizes-at-halted-price`.

**How it showed.** Releasing 1 FERRO seized 184.8.

**Cause.** Each caller had its own idea of what may be seized. Releases and lapses took all that was owed, a call
skipped the account, and a write-off charged the supply cap for all of it.

**Fix.** All use the sure debt.

**Cost.** A debt at a mark in doubt waits for the last seizure, which has half a window to land.

**What failed on the way.** Nothing.

**Test.** `a_loss_at_a_halted_mark_is_seized_neither_by_a_release_nor_from_another_lien`,
`a_call_takes_the_sure_debt_of_an_account_with_a_little_in_doubt`,
`a_write_off_takes_no_room_under_the_cap_for_a_loss_at_a_halted_mark`.
