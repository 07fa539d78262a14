# A backup from a restore by version 2 could still outvote the survivors

**Found by** an independent tester of the replicas' fixes, script `restore-twice` with `OLD=1 AWAY=1`.

**How it showed.** Two restores by 708256d had the same terms. After the upgrade, three disks were restored from the first one's history while the survivors were
stopped, and a confirmed lien was lost.

**Cause.** With no survivor to ask, `restore` took the backup. Raft took it for part of the survivors' log, and three replicas then outvoted the two.

**Fix.** A restored replica whose backup ends in such a term sets it aside if a peer has a better log, and fetches that. If its own log is the best, it
compares a checksum of the best survivor's last entries with its own, and waits for an operator unless they match. Until it has caught up it offers no
peer its snapshot.

**Cost.** A sound backup waits too if it no longer holds the survivors' last entries, or if those never committed. The operator then empties their folders.

**What failed on the way.** The first fix handled only the shorter backup. Letting the survivors always win would lose what only a sound backup holds.

**Test.** In the consensus crate: `a_backup_whose_terms_an_earlier_release_gave_out_twice_yields_to_the_survivors`,
`one_that_is_no_shorter_than_their_log_waits_until_a_survivors_backup_replaces_it`,
`a_survivor_with_a_long_log_does_not_start_from_a_waiting_backups_snapshot` and
`a_longer_backup_of_the_survivors_own_history_is_taken_though_its_terms_may_be_shared`.
