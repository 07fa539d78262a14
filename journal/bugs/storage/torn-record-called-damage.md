# A record that a power cut had torn was reported as damage

**Found by** the independent check of power cuts, `power/tools/power_cuts.py` with seed 3.

**How it showed.** A replica that had been away for long warned that a file of its records was damaged, and again for each reader who reached its end.

**Cause.** It fetched a peer's snapshot before it had opened its records. By that snapshot's block, the unsynced end of the file looked like records that had been stored.

**Fix.** Before it takes a peer's snapshot, it cuts off an unreadable end that lies past its own.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_write_that_a_power_cut_tore_is_not_kept_as_damage_behind_a_peers_snapshot`, in the replica crate.
