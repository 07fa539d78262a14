# A move unlocked a top-up that came after it

Found by an independent test of lagging links.

**How it showed.** A relay paused for a second. A trader moved all that a lien of 30,000 SALT could spare, and then added 40,000. The lien ended with 10,205, and 29,750 were left free.

**Cause.** The venue applies a block's locks before its requests, and a request may wait for several blocks. One with no amount took whatever the claim had become. A home release did the same.

**Fix.** From version 5, such a request remembers what was added to its lien after it, less what the venue sent back, and leaves that much. Capping it at the claim on arrival was rejected: two waiting requests, or a seizure, would still eat into the top-up.

An independent test of that fix found that the top-up still counted as margin, so as many earlier units went in its place. It now comes off what is spare too.

**Cost.** A waiting request has a new stored form in version 5. While any wait, a block with locks looks through them, at most 10,000. The audit allows any amount for such a request, and does not check this rule.

**Test.** `a_later_top_up_makes_no_earlier_units_spare`, `a_request_for_everything_takes_an_earlier_top_up_and_no_later_one`, `a_move_that_waits_leaves_every_top_up_that_came_meanwhile` and `a_later_top_up_that_is_sent_back_keeps_nothing_locked`.
