# A backup from a restore by version 2 could still outvote the survivors

**Found by** an independent tester of the replicas' fixes, script `restore-twice` with `OLD=1 AWAY=1`.

**How it showed.** Two restores by 708256d had the same terms. After the upgrade, three disks were restored from the first one's history while the survivors were
stopped, and a confirmed lien was lost.

**Cause.** With no survivor to ask, `restore` took the backup. Raft took it for the start of the survivors' log, and three replicas then outvoted the two.

**Fix.** A restored replica whose backup ends in such a term sets it aside if a peer has a better log, and fetches that.

**Cost.** Those replicas fetch a whole snapshot. If the backup is the longer log in the very same term, it still wins, unless a survivor runs while `restore` does.

**What failed on the way.** Nothing.

**Test.** `a_backup_whose_terms_an_earlier_release_gave_out_twice_yields_to_the_survivors` in the consensus crate.
`so_does_one_that_is_longer_than_their_log` is expected to fail.
