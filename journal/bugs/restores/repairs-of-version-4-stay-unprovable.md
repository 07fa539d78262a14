# Two repairs under version 4 left `backing` unproven after the activation

**Found by.** An independent test of the operators' tools.

**How it showed.** A venue was restored to version 4, and two links were repaired with separate cards. `backing` failed even once version 5 was active, and `doctor` found nothing.

**Cause.** Only a repair under version 5 handed the other links over to its keys.

**Fix.** The first block of version 5 hands every open link over to the latest keys. Until then, `doctor` reports `link_keys_differ` and says to rotate the keys.

**Cost.** One more handover on each such link.

**Test.** `activating_version_5_gives_one_set_of_keys_to_links_that_were_repaired_with_two` and `open_links_with_different_keys_are_found`.
