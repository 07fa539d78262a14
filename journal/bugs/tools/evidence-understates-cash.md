# `evidence` gave too low a figure for the most that a repair would move

**Found by:** the independent check of leads, script `leads/evidence-understates-cash`. Also
`leads/evidence-understates-cash-at-a-full-cap`.

**How it showed:** It said $0 where the statement moved $50,000, and $5,000 where it moved $9,900.

**Cause:** It went through the collateral ledger's assets alone, and left out what a full cap charges the fund.

**Fix:** It goes through both ledgers' assets, and adds what may not fit under the cap. It also refuses if one number names two
assets.

**Cost:** The figure can be too high when a cap is nearly full.

**What failed on the way:** Nothing.

**Test:** `a_repair_under_a_full_cap_costs_the_fund_nothing_and_a_generation_skips_ahead` in
crates/tidewater/tests/tidewater/operating/restored.rs. The forgotten asset is shown only by its script.
