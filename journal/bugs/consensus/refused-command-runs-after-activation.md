# A refused command ran after an activation

**Found by:** the [independent check of promises](../../checking-every-promise.md#the-second-check), in a run with mixed versions.

**How it showed:** Six commands of version 4 were refused as `not_activated`, or as `malformed` by a leader of 0.2.0. Each was sent again 7 to 14 s later,
after its ledger had activated version 4, and ran. Four were locks for a sub-account. The first check had missed it.

**Cause:** Before the activation, 0.2.0 must be able to read every block, so the leader cannot log such a refusal. It therefore holds for only one copy.
The Rust client asked the replicas to confirm a gateway's refusal, and took that same answer as final, although the gateway still had the bytes.
Python and TypeScript said that the outcome was unknown, which was true but no help.

**Fix:** Through an untrusted gateway, all three clients wait until a replica signs that the command has expired or run. Rust does so for `malformed` too,
and whatever the gateway said at first. The other two still call `malformed` an unknown outcome.

**Cost:** That refusal takes until the deadline, which is 3 to 20 s by default.

**What remained:** The API's own answer, which was [fixed later](../gateways-and-feeds/api-called-a-too-new-command-refused.md) with the second option below.

| Option that lost, by reasoning | Why |
| --- | --- |
| Refuse newer commands whose deadline is within a minute of the activation | It needs new state, and would refuse every new feature for that minute |
| Answer 425, as for a deadline that is too far off | Even a client with the only copy would be left with an unknown outcome, and a gateway of 0.2.0 would still say `malformed` |

**Test:** The four cases of a command that is too new, in `docs/outcome-cases.json`. None covers a gateway that gives another refusal first.
