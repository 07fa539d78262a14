# A rehearsal's folder rolled the real ledger back

**Found by** an independent check of the operators' tools, as `rehearsal-folder-rolls-back-the-ledger`.

**How it showed.** One real replica was started on a folder that a rehearsal had used, with the real deployment file. It won the next
election, and the ledger went on from the rehearsal's history.

**Cause.** A rehearsal had the real group's name and keys, and nothing in its folders told them apart. Its restore gave it a later term.

**Fix.** A folder that is restored or started with a rehearsal's file is marked, and backups keep the mark. A start or a restore with the real
file refuses it, and a rehearsal refuses a real replica's folder. The two also name different groups in their greetings and witnesses. An unmarked
folder of an earlier release is refused if it last ran among five addresses that are not its ledger's.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_rehearsals_folder_and_a_real_one_are_each_refused_by_the_other` in the consensus crate, and
`a_rehearsal_runs_beside_the_real_ledger_and_leaves_it_alone` in crates/tidewater.
