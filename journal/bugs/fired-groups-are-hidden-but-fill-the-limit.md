# Fired groups are hidden but fill the limit

**Found by:** an independent test of cancels in overload.

**How it showed:** An account that showed no groups was told "too many groups: the limit is 32".

**Cause:** `groups_view` hides the groups whose switches have just fired, and `use_group` counts them.

**Still open:** No fix has been tried, and it has no test.
