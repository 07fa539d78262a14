# A what-if never found a seizure late that was already on its way

**Found by.** The independent check of histories and the risk desk, as a lead.

**How it showed.** Such a seizure was confirmed after any time in the dark.

**Cause.** It was given no expiry.

**Fix.** It gets its lien's.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_seizure_that_comes_too_late_pays_nothing_in_a_what_if`.
