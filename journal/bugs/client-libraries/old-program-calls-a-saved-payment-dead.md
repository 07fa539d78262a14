# The command line of 0.5.0 said that a newer saved payment could no longer run

**Found by** an independent test of [timelines](../../timelines.md), before their release.

**How it showed.** Under version 7, `saved submit` of 0.5.0 found no slot for a new file, and said that the ledger had been restored since. None had been, and the payment ran 20 s later.

**Cause.** That program takes any name but zero or the last restore's stamp for another restore's.

**Fix.** On a ledger that was never restored, a saved command names zero, which is as exact as a term. After a restore only a term tells two restores apart, so there the command line is upgraded before the activation.

**Tests.** `a_saved_command_names_a_term_only_after_a_restore`, in each client.
