# A bad sector kept a replica down

**Found by** the independent check of power cuts, script `power/read-error-never-heals`.

**How it showed.** A replica exited at every start when reading one file gave `EIO`.

**Cause.** Only a failed checksum counted as damage.

**Fix.** A read that fails with `EIO`, `EBADMSG` or `EUCLEAN` is damage to that file, at start-up and while running.

**Cost.** A read error that would have passed now costs a rejoin. The file is set aside, and not deleted.

**What failed on the way.** Nothing.

**Test.** `a_file_that_cannot_be_read_heals_like_one_with_a_flipped_bit`, in the consensus crate.
