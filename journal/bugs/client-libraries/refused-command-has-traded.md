# A command was refused after it had traded

**Found by** an independent test of orders.

**How it showed.** An agent's command closed a position, and its receipt said `not_allowed`.

**Cause.** That of [the halt](../consensus/two-commands-stop-every-replica.md).

**Fix.** From version 5 a command that has started finishes.

**Cost.** None.

**Test.** `a_command_that_has_started_finishes_and_the_next_runs_whole`.
