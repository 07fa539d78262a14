# A gateway could falsely say that a command ran

Found by the project's own list of known issues.

**How it showed.** A transfer that its ledger had refused was reported as done.

**Cause.** Only answers that invite a second command were [checked](j22-lying-gateway-in-rust.md).

**Fix.** At first the command line asked for each success's signed outcome, at a round trip and a signature each, which was too dear for orders.
Now the leader [signs one root over each block's receipts](../../signed-answers.md), and every client checks it by default.

**Test.** `a_false_success_is_not_believed_by_default` and `no_result_is_believed_but_a_replicas_receipt_for_that_very_command`.
