# A loop of failed starts filled the disk

**Found by** an independent test of replicas, disks and power cuts. 0.3.0 has it too.

**How it showed.** Each start with a wrong deployment file left another segment of 128 KiB, and the service restarts every second.

**Cause.** Every start began a segment, for the sake of its new salt.

**Fix.** After four segments with no entry, a replica's start goes on in the last, unless that is torn or damaged. Its first write holds a random number, so that two starts still never share a mark. The record is a truncation far past the log's end, so the format is the same.

**Cost.** A failed start still adds its few small writes.

**Test.** `idle_starts_add_only_a_few_segments_and_each_is_still_told_from_any_other`.
