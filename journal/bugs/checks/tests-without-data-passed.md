# Two tests passed when their data was absent

**Found by** the independent review of known limits.

**How it showed.** Without `../shared/data` they were reported as `ok`.

**Cause.** They returned early, with a message that the test runner hides.

**Fix.** They are marked `ignore`, and fail without their data. CI runs them if it is there, and otherwise says that they were skipped.

**Cost.** A plain `cargo test` no longer runs them.

**What failed on the way.** Nothing.

**Test.** `verdicts_agree_with_the_published_rfc_6962_cases`, `the_crash_of_october_2025_replays_with_a_clean_audit`.
