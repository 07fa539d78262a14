# At a `pace` of 2 s, `release --at-home` got five paces and not ten

**Found by** the independent check of the release, script `home-release-gets-five-paces`.

**How it showed.** With the relay paused for 4 s, all eight requests came back as `release_expired`. Nothing was lost.

**Cause.** [The fix for a slow pace](home-release-expires-at-a-slow-pace.md) compared ten paces with the library's deadline of 20 s. The command line signs with one of 10 s.

**Fix.** It compares with the deadline that it signs.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_home_release_gets_ten_paces_once_those_outlast_its_deadline`.
