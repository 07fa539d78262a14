# True receipts from after a repair did not verify

**Found by:** the project's own journal, which listed it as a known fault.

**How it showed:** `proof verify` needed keys from the operators, and the example verifier refused such a receipt outright.

**Cause:** A repair starts new keys that no handover leads to.

**Fix:** The receipt carries the signed repair, and each change of operators before it. Both verifiers follow those from the operators in the
deployment file. Summaries keep operators' commands.

**Cost:** The released `proof verify` refuses the new field. A receipt now also rests on no three earlier operator keys having been exposed. A history
that lacks the repair's block still needs `--epoch` and `--link-keys`, which the example has too now.

**What failed on the way:** The keys cannot go in the deployment file, which released programs must go on reading.

**Test:** `a_receipt_from_after_a_repair_is_checked_with_the_deployment_file_alone` in `tidewater`,
`a_summary_keeps_the_commands_that_operators_ran_and_no_others` in `replica`, and the published vectors, in both verifiers.
