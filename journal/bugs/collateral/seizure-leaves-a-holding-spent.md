# A seizure could leave an owner no commands for the hour

**Found by.** An independent check of the money rules, by reading. A test then showed it.

**How it showed.** A keeper had used its half of the commands. Half of the holding was seized, and the owner's locks were refused as `past_limit`.

**Cause.** A seizure took the unspent units first.

**Fix.** It takes spent and unspent units in proportion.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_seizure_after_a_keeper_has_used_its_half_does_not_shut_the_owner_out`.
