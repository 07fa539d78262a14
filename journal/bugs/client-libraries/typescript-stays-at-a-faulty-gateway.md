# TypeScript stayed at a faulty gateway

**Found by:** an independent test of failover between gateways.

**How it showed:** A read hung, or threw a bare `TypeError`, if its answer broke off. Every order expired at a slow gateway. Commands and feeds failed for good at one whose file lacked a ledger, and `collateral()` took the partial answer of one that had lost a ledger.

**Cause:** Only silence before an answer, or a broken socket, counted against a gateway.

**Fix:** An attempt includes its body. A new command that expires makes the client move on. A refusal that is one gateway's own is final only once all have given it, and a partial answer is taken only once all have been tried.

**Cost:** JSON is parsed twice. While a ledger is really dark, `collateral()` asks every gateway. The order that expired is still refused.

**Test:** The cases on reads, on expiry and on a missing ledger in `docs/failover-cases.json`.
