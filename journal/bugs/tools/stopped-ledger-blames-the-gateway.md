# A stopped ledger was blamed on the gateway

**How it showed:** With three venue replicas paused, the dashboard and `doctor` said to check the gateway's disk.

**Cause:** A history that gets no block counts as stuck, and its finding knew nothing of the ledger.

**Fix:** A ledger with no leader has only its own finding. The metric and `/v1/status` still say `stuck`.

**Test:** `test_liens_and_history_show_while_the_venue_is_down` in `python/tests/test_dashboard.py`.
