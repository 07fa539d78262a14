# Clients refused new keys for good after both ends were restored

**Found by** an independent test of the operators' tools.

**How it showed.** A trader who had read after a repair that both restores lost got `unproven` on every later read, and its keeper stopped.

**Cause.** The next repair took the forgotten one's epoch, and clients refuse other keys in an epoch that they have seen.

**Fix.** Rust and Python note when they first saw the keys. They take a repair in any epoch if a restore and the repair's signed deadline both came after that, and then count the lost keys as retired. `plan-repair` also counts the epoch on from the time of the restores, once both ends have had one, since receipts name lanes by their epoch.

**Cost.** Such epochs have eight digits. A client's memory no longer refuses stolen keys that it never saw, from an earlier repair whose deadline had not passed when it first saw later ones. A linked ledger or three replicas must still confirm them.

**Test.** `readers_follow_a_repair_that_uses_a_forgotten_epoch_again`, `test_only_a_repair_after_a_restore_may_use_an_epoch_again` and `a_repair_takes_no_epoch_that_both_ends_have_forgotten`.
