# Retired operators' keys could mislead a replica with no state

**Found by** reading the fix in [snapshot-signers-on-one-peers-word.md](../storage/snapshot-signers-on-one-peers-word.md).

**How it showed.** In a test, one lying replica with the keys of three replaced operators made up replacements and a state, and an empty founder loaded it.

**Cause.** A replica checked replacements from the operators that it knew, and nothing told it that those had been replaced.

**Fix.** It also asks the other replicas in its file, on their client ports, where no peer can redirect it. Each that answers must name the holder too, or have operators
from whom the replacement follows. So one true replica is enough. Two must answer, so one liar alone gets nowhere.

`operator refresh` also records the present operators, on the word of three replicas, and a replica with no state starts from those. They go in a file beside the
deployment file, since 0.2.0 refuses unknown fields. A change of operators now counts only if it was drawn up from the known ones. Otherwise an old change that
three of them had signed would lead back to retired keys.

**Limit.** With a file from before the change, two listed replicas that lie or have not heard of it, and no other that answers, it sees exactly what it would after true replacements.
`retired_operators_mislead_no_empty_replica_that_two_outdated_replicas_answer` is expected to fail.

**Cost.** If only one listed replica answers, and no linked ledger does, an empty replica waits for a newer file. A lying replica in the file can keep an empty one from learning of replacements until it gets a newer file. One that does not answer delays each try by 2 s.

**What failed on the way.** Comparing the peers' lists of replacements was dropped on paper, since the liar can answer for the seats that it has made up.

No rule both refuses a lone liar and rejoins on one answer, since the replica hears the same in both cases. Rejoining was chosen at first, and safety later.

A linked ledger cannot decide it either. It does not know this ledger's operators, and having no notice of a replacement does not show that there was none.

**Test.** `one_true_replica_keeps_retired_operators_from_misleading_an_empty_one`, in the replica crate. So are `retired_operators_mislead_no_empty_replica_that_only_a_liar_answers`, `retired_operators_mislead_no_empty_replica_whose_file_was_refreshed`
and `an_old_change_that_the_present_operators_signed_does_not_bring_retired_ones_back`.
