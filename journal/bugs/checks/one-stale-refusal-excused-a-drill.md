# One stale refusal turned off a drill's checks on its traffic

**Found by** the independent review of known limits (W17).

**How it showed.** By reading. In a scaled run on a loaded machine, 20 of 29 scenarios were exempt.

**Cause.** Any stale link or price skipped both checks.

**Fix.** Such a drill is judged on the operations that were not put off, against limits that fall with the square of their share.

**Cost.** None.

**What failed on the way.** With the limits unchanged `long-sleep` failed, with 46% of its market orders filled, and `pile-up` was close. Most of the unfilled ones met `no_liquidity`.
The first fix let one stale refusal excuse all that was shed or unanswered too, as a second independent review found. Each now excuses one operation at most.

**Test.** `a_stale_refusal_does_not_excuse_the_rest_of_the_traffic` and `nor_does_it_excuse_what_was_shed_or_never_answered`.
