# Two runs of `keeper run --once` can both top up

Taken from the project's own known issues.

**How it showed.** Within `--proof-age-max`, a gateway can show the second run a state from before the first one's top-up.

**Cause.** A new process does not know what the last one sent.

**Fix.** Each read is [signed for its own nonce](../../signed-answers.md), so no earlier state can pass. A ledger that withholds its locks in flight counts as silent.

**Test.** `states_from_before_a_top_up_do_not_make_the_next_run_repeat_it`.
