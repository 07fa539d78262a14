# No test held proofs to two seconds, or noticed a link that went stale for no reason

**Found by** the independent review of known limits (W14, W38).

**How it showed.** CI runs every drill untimed, and tests repeated stale refusals without counting them.

**Cause.** Real time on a shared machine cannot be held to a limit.

**Fix.** Two tests hold proofs to the promise in simulated time, and one forbids a stale link. Tests on real processes count their retries, and may spend on all of them what each could take before.

**Cost.** About 15 s of tests.

**What failed on the way.** A tight bound on retries could fail by a machine's slowness alone, so it was left out.

**Test.** `beside_floods_proofs_land_within_two_seconds_and_no_link_goes_stale`, `beside_floods_proofs_behind_a_backlog_land_within_two_seconds`.
