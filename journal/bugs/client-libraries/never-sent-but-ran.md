# The Rust client said "never sent" of a command that ran

**Found by:** the independent check of guards, script `guards/never-sent-but-ran`.

**How it showed:** A command that was `Unknown` through `direct()` was then `Unreachable` through the gateway.

**Cause:** The two handles each had their own table of unsent commands. The table also forgot that a copy was in doubt, so a later refusal
passed for final.

**Fix:** All handles share one table, which remembers doubt until there is a receipt. `ask` and `forward` use it too.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `once_a_copy_may_have_run_no_handle_says_otherwise`.
