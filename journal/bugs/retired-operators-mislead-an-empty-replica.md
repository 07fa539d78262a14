# Retired operators' keys could mislead a replica with no state

**Found by** reading the fix in [snapshot-signers-on-one-peers-word.md](snapshot-signers-on-one-peers-word.md).

**How it showed.** In a test, one lying replica with the keys of three replaced operators made up replacements and a state, and an empty founder loaded it.

**Cause.** A replica checked replacements from the operators that it knew, and nothing told it that those had been replaced.

**Fix.** It also asks the other replicas in its file, on their client ports, where no peer can redirect it. Each that answers must name the holder too, or have operators
from whom the replacement follows. So one true replica is enough.

`operator refresh` also records the present operators, on the word of three replicas, and a replica with no state starts from those. They go in a file beside the
deployment file, since 0.2.0 refuses unknown fields. A change of operators now counts only if it was drawn up from the known ones. Otherwise an old change that
three of them had signed would lead back to retired keys.

**Limit.** With a file from before the change, and a liar as the only replica that answers, it sees exactly what the last two founders see after three true replacements, which must work.

**Cost.** A lying replica in the file can keep an empty one from learning of replacements until it gets a newer file. One that does not answer delays each try by 2 s.

**What failed on the way.** Comparing the peers' lists of replacements was dropped on paper, since the liar can answer for the seats that it has made up.

Requiring answers from two replicas in the file was built and run. It ends this bug, and breaks the promise that an empty replica rejoins by itself:
`an_empty_replica_that_knows_one_signer_rejoins_though_no_linked_ledger_answers` fails. The replica hears the same in both tests, so no rule passes both. That wait needs only
ordinary faults, while this bug needs a replica that lies, which the [guarantees](../../docs/guarantees.md#what-everything-assumes) rule out, and three stolen keys. So the change was not kept.

A linked ledger cannot decide it either. It does not know this ledger's operators, and having no notice of a replacement does not show that there was none.

**Test.** `one_true_replica_keeps_retired_operators_from_misleading_an_empty_one`, in the replica crate. So are `retired_operators_mislead_no_empty_replica_whose_file_was_refreshed`
and `an_old_change_that_the_present_operators_signed_does_not_bring_retired_ones_back`.
