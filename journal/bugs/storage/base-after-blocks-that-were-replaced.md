# A restore's base came after blocks that the ledger had replaced

**Found by** the simulator's seed 4200540, before any release had it.

**Cause.** A backup ended in ten entries that had not committed, and the ledger went on with others in their places. The restore committed them. A snapshot fell among them, and still had the old term, so it replaced the backup's own and later became the base.
The observers had other records for the blocks just before it. They took all their records for another history's, and set them aside.

**Fix.** A replica tells a restore by its log's last term, and not by the next snapshot's. The base is then a snapshot of entries that had committed before the restore.
