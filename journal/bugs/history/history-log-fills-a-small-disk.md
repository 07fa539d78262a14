# The history's write-ahead log filled a small disk for good

**Found by** an independent test of the history.

**How it showed.** Converting a 93 MiB history of 0.2.0 took 2.19 times its size. With less room it stored nothing more, even after a restart.

**Cause.** The log was folded in only at 64 MiB, and only after a write that succeeded.

**Fix.** Before storing, rewinding or sealing, the log is folded in and truncated if it is half as long as the free space. Waiting for a failed write would be too late, since folding may itself need room.

**Cost.** Two system calls for each batch, and more checkpoints with under 1 GiB free. A running backup keeps the log from being emptied.

**Test.** `the_log_does_not_fill_a_small_disk_and_one_that_has_is_emptied` in `crates/access/history/tests/history`.

**Still open.** With half as much disk again, the conversion finishes and peaks at 1.34 times. With a quarter, the disk still fills, though the log is down to 1 MiB. The segments probably take the rest, since the live file shrinks only once all are sealed.
