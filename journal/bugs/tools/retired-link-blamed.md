# A stale link with nothing on it was blamed for a deficit

**Found by.** The independent check of special states that meet, script `money2/retired-link-blamed`.

**How it showed.** A final `margin_short` came back as `link_stale` for good.

**Cause.** The refusal named the first stale link, and supposed that it caused the whole deficit.

**Fix.** It names a link that holds something, and only if the link's return would be enough.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_stale_link_with_nothing_on_it_is_not_blamed_for_a_deficit`.
