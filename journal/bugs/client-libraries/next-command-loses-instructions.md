# A command lost its first instructions

**Found by** an independent test of commands that halt the venue.

**How it showed.** Three stops got one result, and only the third was placed.

**Cause.** That of [the halt](../consensus/two-commands-stop-every-replica.md).

**Fix.** From version 5 a command that has started finishes.

**Cost.** None.

**Test.** `a_command_that_has_started_finishes_and_the_next_runs_whole`.
