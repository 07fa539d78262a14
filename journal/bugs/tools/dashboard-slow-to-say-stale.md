# The dashboard said `healthy` for 7 s after its gateway hung

**Found by.** The independent check of the dashboard in a browser, find 7.

**How it showed.** After that, the age of each panel moved only every 8 s.

**Cause.** Both changed only when a request timed out.

**Fix.** A timer checks their age twice a second.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `test_figures_are_marked_by_their_age_before_any_request_has_failed`.
