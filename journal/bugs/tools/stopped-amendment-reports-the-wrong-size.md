# An amendment that was stopped part-way was reported with the wrong size

**Found by:** the independent check of clients' records, script `stopped-amendment-reports-the-wrong-size`.

**How it showed:** A bid for 0.1 was amended to 0.5, filled 0.2 and met the open-interest cap. Its report said `cancelled`, with a size of 0.2, all filled.

**Cause:** The venue gives one event for such an amendment, with nothing left. The history took sizes of amendments only from events.

**Fix:** It reads the amendment from the block's commands, as it does a placement.

**Cost:** None. Reports that are already stored stay as they are.

**What failed on the way:** Nothing.

**Test:** `an_amendment_that_is_stopped_still_gives_the_order_its_size` in `history`.
