# A restore marks whole orders `partial`

**Found by** an independent check of a record of requests against 0.5.0, and again by an independent test of the work on speed.

**How it showed.** An order rested, and never traded or changed. The venue was restored from a later backup, and the order was cancelled. A history with no gap called it `partial`.

**Still open.** No fix has been tried.

**Test.** None.
