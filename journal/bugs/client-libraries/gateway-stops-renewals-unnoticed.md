# A gateway's false approval stopped renewals with no warning

Found by an independent test of the clients.

**How it showed.** The gateway gave `lien_life_max` as a second. A lien backed new risk for one more minute, and `--once` exited with 0.

**Cause.** Approvals are not in the certified records, and any approval silenced the warning for its asset.

**Fix.** After its renewals the keeper judges the proven liens alone, and warns `renewal_overdue` of one that stops backing new risk within half a seizure window.

**Cost.** A true `--lien-life-max` under two and a half windows also gives the warning. A gateway can still stop renewals, as it can by dropping them.

**Test.** `an_approval_of_too_short_a_life_does_not_stop_renewals_unnoticed`.
