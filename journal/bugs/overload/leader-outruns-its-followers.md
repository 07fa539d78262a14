# A leader outran its followers, so links went stale and a seizure was late

**Found by:** independent tests of overload, first on a collateral ledger and then at the venue.

**How it showed:** Keys with no funds sent 20,000 locks or switches a second. All four followers fell behind by a quarter of a second each second. Checkpoints need two of them, so a seizure was signed after its lien had expired.

**Cause:** The governor counted only the leader's execution time, and left a closed window a twelfth of it for ever. These commands cost a follower many times that in signature checks.

**Fix:** `governor/flow.rs` holds what the second quickest follower has yet to execute to what it has lately executed, for every kind of command and proof. It measures the follower, so the cause of its slowness does not matter.

Two simpler rules failed. One small least window held up bursts although the followers kept up. No window at all while they kept up let a distant leader get many seconds ahead before the first report.

**Cost:** While fewer than two followers make progress, each class gets about 250 commands a second, where all together had a twelfth of the execution time. A first burst of up to 12,000 commands still delays slow followers once. No format changed.

**Test:** `no_flood_outruns_a_quorum_that_is_slow_to_check_signatures` in `replica`, and `a_flood_from_keys_with_no_funds_does_not_outrun_slow_followers` in `sim`. Each has a twin in which two slow followers change nothing.
