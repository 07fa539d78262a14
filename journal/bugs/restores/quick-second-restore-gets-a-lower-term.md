# A second restore within 1.5 s could get a lower term than the first

**Found by** `a_backup_of_a_history_that_the_survivors_gave_up_yields_to_them`, which failed now and then.

**Cause.** A restore's term was the time in microseconds plus a random part of up to a million, and only a gap of over half a million counts as a restore.

**Fix.** The random part is added only when the clock is behind the terms. Two restores of one backup must still be half a second apart, which is less than starting and stopping a ledger takes.

**Test.** `the_later_of_two_restores_of_one_backup_is_seen_to_have_skipped_the_earlier`, in the consensus crate.
