# A slow clock made barriers and reports reuse request ids

**Found by** an independent test of the clients.

**How it showed.** With the ledger's clock over 5 s ahead, Rust's next `cancel_all` after a shed order was refused as `request_reused`, and so were 9 of 2,490 price reports.

**Cause.** Every id then ended with the term. A barrier had no random byte left, and a report had two.

**Fix.** Cancels, barriers and reports [name no timeline](../../timelines.md).

**Tests.** Each client's run of `docs/timeline-cases.json`.
