# The simulator's examiner keeps a file that leads nowhere

**Found by** simulator seed 46874 at 64701444.

**How it showed.** 30 s after the faults healed, the new trader had not traded. All 20 replicas were sound.

**Cause.** The examiner starts from the founding deployment file. In this history that listed none of the venue's replicas and two of each linked ledger's,
which is less than [a client needs](../../../docs/replication.md#replacing-a-replica). Links had been repaired too, so the founding keys proved no notice.

**Fix.** None: this is the documented limit of an outdated file. Later changes gave the seed another history, which passes without reaching this case.

**What was rejected.** Having the examiner refresh such a file would make the simulator avoid the case. Believing operators' mandates without three known replicas would let retired operators mislead a client.
