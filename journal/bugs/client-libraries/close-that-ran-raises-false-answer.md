# A close that had traded raised `FalseAnswer`

**Found by** an independent test of the clients.

**How it showed.** A gateway passed on a close, called it late, and spoiled the next read. Python raised `FalseAnswer`, and CCXT `ExchangeError`, which both mean that nothing was signed.

**Cause.** Only `Unreachable` was turned into an unknown outcome. Any other error of a read passed for the command's own, even a refusal.

**Fix.** Answers are returned, and whatever is raised once a command is in the outbox becomes `OutcomeUnknown`. TypeScript has the same wrapper.

**Tests.** `test_a_false_read_after_a_close_has_left_is_an_unknown_outcome` and `test_any_error_after_a_command_has_left_is_an_unknown_outcome`.
