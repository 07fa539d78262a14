# A replica took over another ledger's folder

**Found by** the independent checks of storage and of leads, scripts `storage/folder-of-another-ledger` and `leads/swapped-folders-lose-both-ledgers`.

**How it showed.** A replica that was given another ledger's folder set its snapshot and log aside, or fetched over them, and then served its
records. With two paths swapped on five machines both ledgers stopped, and `doctor` advised a restore.

**Cause.** The only check came after the folder had been opened for writing and its snapshot decoded. A roster that named another group
was taken for damage.

**Fix.** A start and a founding first read the folder, and refuse with `foreign_folder`. The roster names the group. Without one, the
snapshot's signatures do, or else its founders' keys. A roster of a later version is refused too, where it was overwritten.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `another_groups_folder_is_refused_and_left_as_it_is`, in the consensus crate.
