# A keeper's key could use up its owner's commands

**Found by.** The independent check of links, script `links/keeper-shuts-out-owner`.

**How it showed.** After 498 tiny locks were returned, the owner's extensions were refused as `past_limit`.

**Cause.** Each drop was charged to the owner, beyond the keeper's half.

**Fix.** The drop that empties a lien is charged only within that same half. A keeper's top-up counts as two commands, so
the owner keeps a quarter even if all are sent back.

**Cost.** A keeper may send half as many top-ups.

**What failed on the way.** Charging every drop only within the first half would have let an owner cause fifty times
as many releases.

**Test.** `the_drops_of_a_keepers_locks_and_top_ups_do_not_shut_its_owner_out`.
