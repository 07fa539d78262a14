# A short vault was called backed, and one with no signers healthy

**Found by** an independent test of the dashboard. The panel and the first line of `backing` said "backed" while the vault was 900 short. `doctor` found nothing wrong with all five signers paused. The history showed deposits as blank rows.

**Cause.** The verdict covered only liens. Silence was counted from the signer that was heard last.

**Fix.** `backing` and the panel also ask each gate, and say `unbacked` for a short reserve and `unproven` for too few signers. Silence counts from the ledger's clock, once a gate with several signers has begun to read. The history words a gate's entries.

**What is left.** A statement does not certify the reserve that was reported, so `/v1/backing` and a saved statement still cover only liens unless `--vault` is given.

**Test.** `tokens_go_in_and_out_once_through_kills_and_a_restore`, `a_gates_signer_is_silent_once_another_was_heard_long_after_it`, `test_a_short_reserve_and_silent_signers_are_not_called_backed` and `test_the_history_shows_a_withdrawals_amount_and_address`.
