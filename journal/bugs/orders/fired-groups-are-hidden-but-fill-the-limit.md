# Fired groups were hidden but filled the limit

**Found by:** an independent test of cancels in overload.

**How it showed:** An account that showed no groups was told "too many groups: the limit is 32". One that was short of their deposit lost a live group's switch instead.

**Cause:** A group is kept for 60 s after its switch fires, to refuse late orders. The limit and the deposit counted it.

**Fix:** Both count only groups in use. Setting such a switch again needs room, as a new group does.

**Cost:** An account can briefly keep all 256 groups.

**Test:** `groups_whose_switches_have_fired_leave_room_for_others` and `groups_whose_switches_have_fired_take_no_deposit_from_a_live_one`.
