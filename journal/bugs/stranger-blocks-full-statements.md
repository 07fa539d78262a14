# A stranger could keep everyone from making a full statement

**Found by:** an independent test of proven reads.

**How it showed:** It held two whole states at each follower by reading an empty page each second. Nine statements in ten were `overloaded`.

**Cause:** Any read kept a state for up to 2 minutes, and a caller that found no room was refused at once.

**Fix:** A state makes way once its readers have had time to read it. Callers wait for that, and whoever gets the room holds a state that serves them all.

**Cost:** A reader under 1 MB a second may lose its state if a third is wanted.

**Test:** `whole_states_that_are_read_for_ever_make_way_for_a_new_one` in `replica`.

**Still open:** Callers wait 5 s, so this is complete only for states of up to 2 MB. A larger one can still be held for a second for each MB, and only callers who come near the end of that are served.
