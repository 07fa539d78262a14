# A retired ledger's link needed its old keys for ever

**Found by** an independent check of the record, on an aged deployment.

**How it showed.** With a retired ledger switched off, the operators suspended and repaired every other link, and destroyed the old keys. All five of the venue's replicas then reported a missing key for good. `doctor` failed, and `may-stop` refused every restart.

**Cause.** A repair needs both ends, so that link kept its old keys, and the replicas asked for them at every checkpoint.

**Fix.** A replica still signs for a retired ledger's link if it can, since that ledger may run until its last lien ends. It does not report a key that only such a link needs, and a leader is not judged by that link's certificates.

**Test.** `no_key_is_missed_that_only_a_retired_ledgers_link_needs`.
