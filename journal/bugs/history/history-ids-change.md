# After a power cut, ids named other entries

**Found by:** the independent check of power cuts, script `power/history-ids-change`.

**How it showed:** Pages repeated and skipped entries, and a receipt's number gave another lien's receipt.

**Cause:** Entries were served before they were synced, and a catch-up numbers them in another order. A history that was put back or begun again did
the same.

**Fix:** Each batch is synced before it is served. Each start numbers entries from the time in microseconds, so another folder's ids are refused.

**Cost:** Up to 40 syncs a second. Ids have 16 digits, which takes about 20 bytes more for each entry.

**What failed on the way:** Nothing.

**Test:** `every_batch_is_on_the_disk_before_it_is_served` and `a_history_that_is_begun_again_gives_out_no_id_that_was_served` in `history`.
