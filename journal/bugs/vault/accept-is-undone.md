# A running signer undid `--accept`

**Found by** an independent test of the vault. The command exited with 0, and the signer then wrote its old digest over the file.

**Cause.** Nothing locked the file.

**Fix.** Signers share a lock beside the file, and `--accept` refuses unless it gets that alone.

**Test.** `tokens_go_in_and_out_once_through_kills_and_a_restore`.
