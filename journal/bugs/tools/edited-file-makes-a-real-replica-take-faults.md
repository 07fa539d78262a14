# An edited file made a real replica take faults

**Found by** a reading of the code.

**How it showed.** With `drill = true` added to a real deployment's file, a replica that was given `--drill` obeyed it.

**Cause.** Only the file said what the deployment was founded for.

**Fix.** A drill's replica marks its folder at its first start, and refuses one that has run without the mark. It also gives its peers another name for the group, so that an empty folder is no way into a real ledger.

**Cost.** A folder or backup that 0.3.0 made for a drill has no mark, so it opens only with `drill = false`. A drill's replicas of the two releases do not talk to each other.

**Test.** `a_real_replica_cannot_be_turned_into_a_drills`, `a_drills_replica_with_an_empty_folder_joins_no_real_group` and `a_group_that_is_a_drills_from_its_first_start_restarts_and_rejoins`.
