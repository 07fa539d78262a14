# 0.3.0 called a sound history damaged

**Found by** an independent test of the operator's tools.

**How it showed.** A gateway was upgraded, followed a ledger's restore, and went back. It advised replacing the folder.

**Cause.** The notes of branches were appended to the ledger's stored position, under the same format number.

**Fix.** They have a table of their own, which 0.3.0 ignores. A new format number would have barred the way back.

**Cost.** While 0.3.0 runs, it shows the entries that came back as undone, within a gap.

**Test.** `a_restored_ledgers_position_ends_with_its_height_as_release_0_3_0_expects` in `crates/access/history/tests/history`.
