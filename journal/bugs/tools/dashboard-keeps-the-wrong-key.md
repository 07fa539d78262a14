# The dashboard's box kept one key above another's figures

**Found by.** The independent check of the dashboard in a browser, find 5.

**How it showed.** It happened after Back.

**Cause.** Only typing set the box.

**Fix.** Each change of page sets it.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `test_the_box_has_the_key_of_the_account_that_is_shown`.
