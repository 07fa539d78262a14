# A gateway hid a payout in flight

**Found by** an independent test of the clients.

**How it showed.** With one of the venue's reads withheld, `collateral` showed no payout, no free funds and no error, while 500 SALT were on their way.

**Cause.** A ledger's `error` came from one of its reads alone.

**Fix.** In Python and TypeScript, any failed read gives its ledger an `error`.

**Tests.** `test_a_ledger_has_an_error_if_any_of_its_reads_is_withheld`, and its twin in TypeScript.
