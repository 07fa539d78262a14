# The Rust client failed eight of the failover cases

Found by running `docs/failover-cases.json` in Rust, with the gateways behind one address.

**How it showed.** A command that was given up could run after a later one. An order was signed with a full deadline after its machine had slept. A feed went back at a gateway that was behind, and waited for ever at one that lacked its ledger.
The client stayed at a gateway where commands expired, that was slow to greet, or that had lost a ledger. It left a stalled one only as the command line's patience ran out.

**Cause.** Those rules had been built only for Python and TypeScript. Tokio's `Instant` does not count sleep.

**Fix.** Such a command stays in the outbox until its deadline. A call's age is on the boot clock. An older snapshot is asked for again, and a feed ends once its ledger has been unknown for the client's patience.
In the other cases the client dials again. After an expiry it does so only if nothing ran meanwhile, since reconnecting in overload would resend everything.

**Cost.** A command whose call has ended takes memory until the first call after its deadline, and is sent again on each new connection. A client of the replicas at first kept no such command, so a copy that the network
held up could run after a later one: `a_late_copy_of_an_abandoned_command_does_not_run_after_a_later_command`. Now only a gateway forgets the commands that it passes on, since their senders resend them in order.

**Test.** `the_rust_client_passes_every_failover_case`, and `the_command_line_passes_every_failover_case_that_it_can_express`, which is four of them. The page has no failover of its own: it uses the TypeScript client.
