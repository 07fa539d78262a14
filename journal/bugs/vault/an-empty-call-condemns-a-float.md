# An empty call to itself condemns an honest float

**Found by** an independent test of the fix for [diverted withdrawals](thieves-divert-withdrawals-in-silence.md), which had caused it.

**How it showed.** Owners had the float send itself an empty call, which is a usual way to use up a nonce. Its tokens then counted as lost, and deposits were refused.

**Cause.** `is_routine` allowed an empty call only to other addresses.

**Fix.** Any empty call is routine.

**Test.** `an_empty_call_to_itself_leaves_a_float_sound`, on anvil too.
