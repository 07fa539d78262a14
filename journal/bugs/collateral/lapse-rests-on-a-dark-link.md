# A lapse frees a sound lien on the strength of a dark link

**Found by** reading, as a lead, and then shown by its test.

**How it showed.** A lapsed lien went home while the position needed a claim that no seizure could reach. A release of the same lien would have been refused.

**Cause.** The drop counted claims on dark links in full.

**Fix.** From version 7 the lapsed claim stays in its overtime while the positions would rest on such a claim. An independent test then found that it was sold at each dip, so it now calls in no debt short of a breach.

**Cost.** Its owner waits for the link, for at most the overtime, or closes the position.

**Test.** `a_lapse_frees_no_sound_lien_on_the_strength_of_a_claim_on_a_dark_link`.
