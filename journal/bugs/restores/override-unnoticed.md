# An override went unnoticed

**Found by** the independent check of operators' procedures, script `operators/override_unnoticed`.

**How it showed.** After an override, an order whose acknowledged cancel had been lost filled at once. The link stayed fresh, `doctor` found nothing, and the next order got the number of one that was lost.

**Cause.** The ledger takes a gap of a million terms for the sign. An override skipped exactly a million from its peers' terms, and left out its own log, which was later.

**Fix.** One function, `skip::next_term`, gives the term for every restore and override. It counts from the highest vote, log and snapshot
of all who answer, the replica itself included, and skips twice what the ledger looks for. The rules do not change.

**Cost.** Terms after a restore or an override have sixteen digits.

**What failed on the way.** Nothing.

**Test.** `an_override_skips_from_its_own_log_too`, in `crates/runtime/consensus/tests/consensus/restoring.rs`.
