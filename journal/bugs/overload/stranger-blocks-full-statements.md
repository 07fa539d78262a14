# A stranger could keep everyone from making a full statement

**Found by:** an independent test of proven reads.

**How it showed:** It held two whole states at each follower by reading an empty page each second. Nine statements in ten were `overloaded`.

**Cause:** Any read kept a state for up to 2 minutes, and a caller that found no room was refused at once.

**Fix:** A state makes way once its readers have had time to read it. Callers wait for that, and whoever gets the room holds a state that serves them all.

**Cost:** A reader under 1 MB a second may lose its state if a third is wanted.

**Test:** `whole_states_that_are_read_for_ever_make_way_for_a_new_one` in `replica`.

**Large states:** One of over 2 MB could still be held with empty pages, for a second for each MB. Now only the bytes that are read earn that time: `a_large_state_is_held_only_for_a_reader_that_keeps_pace`.

**Still open:** A stranger who really reads two large states, each at 1 MB a second, outlasts a caller's 5 s. Nothing tells it from two honest readers, since behind a gateway all have one connection.
Replacing a state sooner would let a stranger end every honest read. A longer wait outlasts the 15 s for which the other ledgers keep their messages, and each further state may cost a copy of all records.
Expected to fail: `a_large_state_that_a_stranger_really_reads_makes_way_in_time`.
