# A home release waited for a price that was nothing to its owner

**Found by.** An independent check of the money rules, by reading. A test then showed it.

**How it showed.** After a short outage one feed was slow. The release of an account with only dollars waited for it, and could expire.

**Cause.** Any awaited price held up every home release, and all waited in one queue.

**Fix.** A release waits only for its owner's prices, or for one that cuts what its cash counts for. Once a `pace`, those that need not wait overtake those that must.

**Cost.** Different owners' releases may run out of order.

**What failed on the way.** Nothing.

**Test.** `a_home_release_waits_for_no_price_but_its_owners_not_even_behind_one_that_does`.
