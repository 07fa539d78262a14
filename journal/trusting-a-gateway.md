# What a client takes from a gateway

A gateway with swapped listings made `transfer("SALT")` move GOLD, and one with a false clock got a deadline 30 days off.
Reading the Rust client showed a third way: `execute` signed a command again when told that its deadline had passed.

| Signed | Options | Chosen |
| --- | --- | --- |
| Ids | Sign names in place of ids; have three replicas sign the listings; keep names in the deployment file | The file. Signed types cannot change, and checkpoints cover no state. Python cannot reach replicas, so a file is all that it can check |
| Later listings | Append to `[[market]]`; a second file; a section of their own | `[later]`. The founding lists seed every ledger's state and the audit, so they cannot grow. It is left out of the binary encoding |
| The deadline | Cap it at this machine's clock; refuse | Refuse past 5 s. A capped deadline fails as `deadline_passed` on a ledger that is truly ahead, which hides the cause |
| A second signature | | Never through a gateway |
| A refusal | Ask a second gateway or the replicas; sign every receipt; have a replica sign an outcome on request | On request, and only for an answer that invites a second command. `trusts_gateway` turns it off in Rust, and drills do so for their own gateways |

A clock that is reported as behind only shortens a deadline, so it is not checked. [The bug's file](bugs/client-libraries/j22-lying-gateway-in-rust.md) has the rest.
[Signed answers](signed-answers.md) have since replaced the choices for ids and refusals.
