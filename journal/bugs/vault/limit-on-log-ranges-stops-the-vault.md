# A node's limit on log ranges stopped the vault

**Found by** two independent tests, with limits of 1,000 and 500 blocks. Signers never opened the vault, and `deposit`, `vault show` and a restarted guardian failed.

**Cause.** Every search asked for 10,000 blocks, and a refusal lost what had been read.

**Fix.** A refused range is halved, and grows again slowly. A single block that is refused is read from its receipts.

**Test.** `limits_on_searches_rates_and_old_transactions_stop_nothing`.
