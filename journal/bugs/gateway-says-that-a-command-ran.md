# A gateway could falsely say that a command ran

Found by the project's own list of known issues.

**How it showed.** A transfer that its ledger had refused was reported as done.

**Cause.** Only answers that invite a second command were [checked](j22-lying-gateway-in-rust.md).

**Fix.** The command line, the keeper and any Rust client with `proves_reads` now get a replica's signed receipt for a success too, except for price reports. Without one the outcome is unknown.

**Cost.** A round trip, a linearizable read and a signature for each command. With a file that lists no running replica, or through a gateway of 0.2.0, a client that cannot reach the replicas needs `--unproven`.

**Still open.** By default the three libraries and the page believe a success. Today's only signature on a result covers one command, so checking every order would double a maker's round trips and have the replicas sign 40,000 more answers a second.
Certified state holds no orders or receipts. Checking at that rate needs one signature for a block's receipts, which is a new format. Checking only payments and approvals in the libraries would fit today's formats, and has not been tried.

**Test.** `the_command_line_does_not_take_a_gateways_word_that_a_payment_ran`. `a_false_success_is_not_believed_by_default` is expected to fail.
