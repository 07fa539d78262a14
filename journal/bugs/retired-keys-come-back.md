# Retired link keys came back through the repair of another link

**Found by:** the independent check of guards, script `guards/retired-keys-come-back`.

**How it showed:** Five keys that the venue had retired were taken for a repair of its other link, and freed collateral there.

**Cause:** A repair checked only its own link's list of retired keys.

**Fix:** From version 3 a repair and an added link check every link's list. A collateral ledger cannot know what its peer retired
elsewhere, so `plan-repair` and `repair-link` ask both ledgers, with the new query `LinkKeys`.

**Cost:** `plan-repair`, `repair-link` and `doctor` wait a few seconds for a ledger that is not upgraded, which does not answer
that query.

**What failed on the way:** Rotating the other links in the repair itself was rejected. The old keys may be lost, and a restored
venue gives the same cards to each repair.
A warning from `doctor` about those links was tried and removed, since it followed every ordinary repair. The runbook says what to do after a theft.

**Test:** `keys_that_one_link_has_retired_repair_no_other` in crates/rules/ledger/tests/ledger/proposals.rs.
