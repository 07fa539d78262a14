# True receipts from after a repair did not verify

**Found by:** the project's own journal, which listed it as a known fault.

**How it showed:** `proof verify` needed keys from the operators, and the example verifier refused such a receipt outright.

**Cause:** A repair starts new keys that no handover leads to.

**Fix:** The receipt carries the signed repair, and each change of operators before it. Both verifiers follow those from the operators in the
deployment file. Summaries keep operators' commands. So does a ledger's state, from version 3, and a gateway asks for them if its history has them in a gap.

**Cost:** The released `proof verify` refuses the new field. A receipt now also rests on no three earlier operator keys having been exposed. The state
grows by about a kilobyte with each repair.

**What failed on the way:** The keys cannot go in the deployment file, which released programs must go on reading.

**Test:** `a_receipt_from_after_a_repair_is_checked_with_the_deployment_file_alone` and `so_is_one_from_a_history_that_has_the_repair_in_a_gap` in `tidewater`,
`a_summary_keeps_the_commands_that_operators_ran_and_no_others` in `replica`, and the published vectors, in both verifiers.

**A known limit:** Version 2 kept a repair's signatures only in whole records, and neither in its state, its summaries nor its history. Once those records have gone
nothing has them, so such a receipt needs `--epoch` and `--link-keys`. `a_receipt_whose_repair_nothing_has_kept_verifies_only_with_the_published_keys` in `history` tests that.

**Expected failure:** `a_receipt_from_after_a_repair_under_version_2_verifies_with_the_deployment_file`.
