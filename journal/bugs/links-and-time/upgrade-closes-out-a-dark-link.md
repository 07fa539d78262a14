# The upgrade closed out every trader on a link that stayed dark

**Found by** an independent check of the runtime's fixes, script `upgrade-closes-out-a-dark-link`.

**How it showed.** The venue was stopped for a second and upgraded, while one link was down. Half a seizure window later every claim on that link lapsed, though its liens had days left.

**Cause.** The [rule for outages that nothing measured](clocks-back-credit-outlives-lien.md). Earlier releases noted no boot time, so every upgrade counted as such an outage.

**Fix.** The block that upgrades a ledger takes the wall clocks at their word, as the earlier version did, unless they are behind the ledger's clock.

**Cost.** Wall clocks that go back during the upgrade's stop, by less than its length, are not noticed.

**What failed on the way.** Nothing.

**Test.** `an_upgrade_takes_the_wall_clocks_at_their_word_unless_they_went_back` in the ledger crate.
