# A statement failed just after a segment was dropped by hand

**Found by:** one failure of `a_history_is_backed_up_dropped_and_restored_while_it_serves_and_outlives_its_machine` on a busy machine.

**How it showed:** The statement was refused as `segment_absent`, where it should have had a `not_recorded` line.

**Cause:** A statement fixes the list of absent segments as it starts. The gateway scans its folder only now and then, so that list still had the dropped segment as present.

**Fix:** If a statement misses a segment before anything is sent, the gateway scans the folder and starts it once more. One that is already being sent still breaks off.

**Test:** That test, which meets the race only by chance.
