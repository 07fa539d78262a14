# One unused proposal ended a client's reads for good

**Found by** an independent test of the clients.

**How it showed.** A gateway showed a signed replacement that never ran. Python and TypeScript then refused that seat's true holder, at honest gateways too.

**Cause.** They kept the seats with the mandates applied, and a generation never falls.

**Fix.** As in Rust, they keep only what three replicas have named.

**Tests.** `test_a_replacement_that_never_ran_is_forgotten_after_its_inquiry`, and its twin in TypeScript.
