# With a `pace` of 5 s or more, `release --at-home` was always refused

**Found by:** the independent check of clients and tools, script `home-release-always-expires-at-a-slow-pace`.

**How it showed:** On a healthy link, every request with the default deadline came back as `release_expired`. Nothing was lost.

**Cause:** The command's 10 s came to two heights or fewer. The venue's upper bound on the height is always about that far ahead, so it could not know that the deadline had not passed.

**Fix:** The command line's default is at least ten paces.

**Cost:** At a pace of over 1 s, the request can run later than its command's deadline. The libraries promise that deadline, so their callers still have to pass `within`.

**What failed on the way:** The first fix [went by the wrong deadline](home-release-gets-five-paces.md).

**Test:** `a_home_release_has_time_to_arrive_at_a_slow_pace`.
