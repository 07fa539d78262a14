# An order that is under way outlives the dead-man's switch

**Found by:** an independent check of recorded requests.

**How it showed:** A pause of 1 s delayed a quote past its switch. It rested with no switch left, and filled 10 s later. A group's switch did the same.

**Cause:** `fire_switch_if_due` voids the open orders once, and disarms.

**Fix:** From version 5 a switch that has fired refuses orders until it is set again or turned off. That ends after 60 s, when any order signed before it has expired. It needs no new state, since the switch keeps its time.

**Cost:** A program that trades on within 60 s must set its switch first. A group counts toward its limit for that long.

**Test:** `a_switch_that_has_fired_refuses_orders_until_it_is_set_again_or_they_have_expired` and `a_position_can_be_closed_just_after_a_switch_has_fired`.
