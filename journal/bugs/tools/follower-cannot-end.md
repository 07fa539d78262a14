# `account --follow` outlived its reader, and ignored SIGTERM behind a full pipe

**Found by.** The independent check under stress, script `stress/long-running-commands-and-their-output`.

**How it showed.** `account --follow | head -1` never ended.

**Cause.** Printing hid a broken pipe, and blocked the only thread.

**Fix.** A thread prints, and another waits for the reader to hang up.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_follower_ends_with_its_reader_and_on_sigterm_behind_one_that_has_stopped`.
