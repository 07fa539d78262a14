# A dark link hides a renewal, and the position is closed

**Found by.** It was a documented limit of 0.3.0.

**How it showed.** A trader renewed its lien in time, but the link stayed dark until the old claim lapsed. Its position was closed, at the mark and with no fee.

**Cause.** The venue's blocks are the same whether or not the lien was renewed.

**Fix.** None is possible. If it was not renewed, keeping the position leaves it with no collateral. Waiting until nearer the expiry only shortens the window for seizures.
Keeping margin as cash does not help either, since that seizure must cross the same dark link.

**Test.** `a_renewal_that_a_dark_link_hides_keeps_its_position` is expected to fail.
