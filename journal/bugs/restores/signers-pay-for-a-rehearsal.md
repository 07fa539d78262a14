# Signers paid real tokens for a rehearsal

**Found by:** an independent test of restores.

**How it showed:** The vault's servers were started with a rehearsal's deployment file, which the runbook has operators export. A trial withdrawal on the copy paid 700 real tokens.

**Cause:** A copy has the real deployment's id, and that was all that they checked.

**Fix:** Every command that reads a vault's file for a deployment refuses a rehearsal's. No observer follows a rehearsal, so its replicas show no payment to a custodian's bridge either.

**Test:** `tokens_go_in_and_out_once_through_kills_and_a_restore`.
