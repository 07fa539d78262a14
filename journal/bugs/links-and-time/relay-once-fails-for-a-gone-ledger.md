# `relay --once` failed for good once a retired ledger was off

**Found by.** The independent check of clients and tools.

**How it showed.** With no `--ledger`, it waited 12 s and exited with 1. With a file from before `add-ledger`, it exited with 0 and did not mention the link that it had skipped.

**Cause.** It carried for exactly the ledgers in its deployment file.

**Fix.** It asks the venue first. It leaves out a retired ledger that is [switched off](../tools/slow-retired-ledger-passed-over.md), and warns of a ledger that its file lacks, unless that one is retired.

**Cost.** One more read, for which it waits up to 3 s.

**What failed on the way.** Nothing.

**Test.** `a_retired_ledger_is_passed_over_when_it_is_off_and_not_when_it_is_slow` runs it beside a ledger that is off.
