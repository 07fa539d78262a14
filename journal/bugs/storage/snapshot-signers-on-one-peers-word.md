# A replica took one peer's word for who had signed a snapshot

**Found by** a reading of the project's own list of limits (J4 and J18; script `known/j18-sound-replica-waits-for-its-file`).

**How it showed.** By reading, one lying replica could announce a false replacement, sign a made-up state with both keys, and have a rejoining replica load it. A sound
replica took no such word, and so after a repair and three replacements it waited for good.

**Cause.** Nothing proved a replacement to a replica that had missed it, except notices, which need a linked ledger and an unbroken chain of link keys.

**Fix.** From version 3 the state keeps each proposal that replaced a replica or the operators, with its signatures. A replica that refuses a snapshot asks its
peers for those, and checks them from the operators that it knows. It no longer takes a peer's word. The simulator's repair seeds replace any seat again.

**Cost.** About 600 bytes of state for each such proposal. A replica that missed replacements from before version 3, and can check no notice, waits for the
newest deployment file and logs that. One with no state [starts from the founding operators](../restores/retired-operators-mislead-an-empty-replica.md).

**What failed on the way.** Deleting the fallback alone would have broken the promise that an empty replica rejoins while no linked ledger answers.

**Test.** `an_empty_replica_takes_no_peers_word_for_who_signed_a_snapshot` in the replica crate, and
`a_replacement_proves_itself_across_a_change_of_operators_and_cannot_be_altered` in the ledger crate.
