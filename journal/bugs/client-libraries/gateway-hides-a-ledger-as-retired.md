# A gateway hid a live ledger by calling it retired

Found by an independent test of proven reads.

**How it showed.** The keeper and `extend --all` left that ledger's lien unrenewed, and exited with 0.

**Cause.** The venue's overview has no proof, and every ledger seems switched off to a client that cannot reach the replicas.

**Fix.** A client that proves its reads needs the venue's certified state to show the retirement. A ledger that is not in the deployment file can still be hidden.

**Cost.** One more proof when a retired ledger is silent.

**Test.** `a_gateway_cannot_hide_a_ledger_by_calling_it_retired`.
