# `operator restore` could take an election for a stopped ledger

**Cause:** It looked only for a leader. A restored replica that joins a running ledger forces a repair of every link.

**Fix:** It also refuses while three sound replicas answer, since they can elect one.

**Test:** `a_ledger_is_running_while_three_sound_replicas_hold_an_election` in `operations`.
