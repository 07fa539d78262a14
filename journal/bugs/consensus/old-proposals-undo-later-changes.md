# Left-over proposals undid later changes

**Found by:** the independent check of leads, script `leads/old-proposals-undo-later-changes`. Also
`operators/repair_undoes_suspension`.

**How it showed:** A delisting that had been set aside closed a reopened market, an old reopening ended a later halt, an old
suspension froze a repaired link, and an old repair ended a suspension.

**Cause:** A basis was a digest of a value, so it passed once the value came back. Half of the kinds of proposal had none, through
a catch-all arm.

**Fix:** Every kind of operation names its `Setting`, in a match with no catch-all. From version 3 a ledger stores the block of
each setting's last change, and a proposal carries the block at which it was drawn up, in the last eight bytes of its basis. So no
message or signed layout changed.

**Cost:** Two draws to one key, or two equal changes, that are drawn up together no longer both run. A proposal from a released
program names no block, so it runs only if its setting has not changed since the upgrade. The new program's proposals that
overwrite a value are refused by a ledger that is not upgraded.

**What failed on the way:** The shorter comparison of digests was at first applied to every version. A proposal that a released
ledger had refused would then have run in a replay.

**Test:** The first three tests in crates/rules/ledger/tests/ledger/proposals.rs, and
`a_delisting_that_was_left_over_does_not_run_once_the_market_has_reopened` in crates/rules/venues/tests/repair.
