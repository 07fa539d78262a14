# A wrong list of servers emptied the held log

**Found by** two independent tests, of the replicas and of the tools, in 0.5.0.

**How it showed.** With both observers down, replicas had another party's list for 3 s. `held/` fell from 71 MiB to 0.

**Cause.** Only a start checked for two observers, and a list with none was the signal to free everything.

**Fix.** A running replica keeps its last list, and an empty one frees nothing. `servers add` no longer says to hand out a list with too few.

**Test.** `a_list_with_no_observer_frees_nothing` and `a_wrong_or_missing_file_leaves_the_last_list`.
