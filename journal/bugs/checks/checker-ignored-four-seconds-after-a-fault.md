# The checker timed no proof for 4 s after a fault

**Found by** the independent review of known limits (W2).

**How it showed.** Runs with proofs of up to 4 s after a restart were called clean.

**Cause.** A flat allowance stood for loading, the election and the replay, and was given to gateways' faults too.

**Fix.** The two seconds begin at the ledger's next receipt, and `ledgers_commit_again_in_time` allows 3 s for that.

**Cost.** None. It has been run at scale 0.002 only.

**What failed on the way.** Nothing.

**Test.** `checker/tests/test_timing.py`, and `a_restart_takes_four_seconds` among the doctored records.
