# Two runs of `keeper run --once` can both top up

Taken from the project's own known issues.

**How it showed.** Within `--proof-age-max`, a gateway can show the second run a state from before the first one's top-up.

**Cause.** A new process does not know what the last one sent.

**Fix.** None, and none was built. One is left to try: before its first top-up, a keeper asks for states that are dated after its own start. That rests on its clock. Waiting out `--proof-age-max` instead would delay an urgent top-up by 10 s.

**Cost.** The owner's budget is spent on a top-up that was not needed.

**Test.** `states_from_before_a_top_up_do_not_make_the_next_run_repeat_it`, which is expected to fail.
