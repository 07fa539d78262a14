# A reader who resumed in time was given a snapshot

**Found by:** CI, where `a_reader_whose_place_is_too_old_costs_no_other_its_updates` failed. It then failed once in 96 runs on a busy machine.

**How it showed:** Two readers resumed one topic together, the first from a place that was too old. The second had been away for a moment, and got a
snapshot in place of the updates that it had missed.

**Cause:** [The earlier fix](stale-reader-costs-another-its-fills.md) left two races. A reader who waited for a replay was woken in the same way whether the log had covered its
place or no replay could be had, and it looked at the log to tell which. If a replica had refuted the first reader's place by then, the log had started
again, and the reader gave up. The log could also start again between the reader's check of its place and its read.

**Fix:** The wake-up says which it is. The check and the read see the log at one moment.

**Cost:** None.

**What failed on the way:** An earlier failure of that test was put down to the order of its messages, by reasoning alone, and the test was changed. That test also
counted a place's age by the clock, where replicas count heights, so on an overloaded machine the old place could still be replayed. It now waits for both.

**Test:** `a_reader_is_still_owed_its_replay_if_the_log_starts_again_before_it_wakes`, which forces the first race.
