# TypeScript's feeds ran late, or went back in time

**Found by:** an independent test of the clients, and an independent test of failover between gateways.

**How it showed:** On a narrow path, updates came 25 s late with no error. After a failover, a book showed an offer that had already gone.

**Cause:** Any message counted as a sign of health, and nothing compared a snapshot with what had been shown.

**Fix:** A socket ends once a mark has waited 3 s behind other messages. A snapshot from before the last block shown makes the feed subscribe at the next gateway, unless its later term or stamp shows a restore.

**Cost:** Commands on a late socket are resent. A feed shows nothing new while every gateway is behind.

**Test:** "a feed leaves a gateway that runs late" and "a feed does not go back at a gateway that is behind" in `docs/failover-cases.json`.
