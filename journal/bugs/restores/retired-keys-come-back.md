# Retired link keys came back through the repair of another link

**Found by:** the independent check of guards, script `guards/retired-keys-come-back`.

**How it showed:** Five keys that the venue had retired were taken for a repair of its other link, and freed collateral there.

**Cause:** A repair checked only its own link's list of retired keys.

**Fix:** From version 3 a repair and an added link check every link's list. A collateral ledger cannot know what its peer retired
elsewhere, so `plan-repair` and `repair-link` ask both ledgers, with the new query `LinkKeys`.

**Cost:** `plan-repair`, `repair-link` and `doctor` wait a few seconds for a ledger that is not upgraded, which does not answer
that query.

**What failed on the way:** A warning from `doctor` about the other links was tried and removed, since it followed every ordinary repair.
They are now [rotated by the repair](other-links-trust-retired-keys.md).

**Test:** `keys_that_one_link_has_retired_repair_no_other` in crates/rules/ledger/tests/ledger/proposals.rs.
