# A link between versions 2 and 3 could not be repaired by the runbook

**Found by:** two independent testers, scripts `repair-between-versions-never-ends` and `repair-between-versions-never-opens`.

**How it showed:** Each party drew up the repair with its own program, and both halves ran. The link stayed stale, and `evidence` said that one party
had not run its half. The older program also refused the newer one's file.

**Cause:** Version 3 chose an epoch 100 ahead and named the ledger in the file. Version 2 chooses the next epoch, and refuses a field that it does not know.

**Fix:** `plan-repair` asks both ledgers which version they run. If either runs version 2, it takes the next epoch, and writes that ledger's half as version 2
does. `evidence` says when two halves came from different plans.

**Cost:** Between versions, a repair has no room for a rotation by another link's repair, so an upgraded venue must suspend the link first.

**What failed on the way:** At first it did not require that. The independent attempt to break this fix repaired two open links with the same cards.
The first half used up the second's epoch, and that link froze. `plan-repair` now refuses such a plan.

**Test:** `a_repair_with_a_party_on_version_2_is_planned_as_that_version_does` in `tidewater`.
