# After a repair, a lien in overtime could never be renewed

**Found by:** an independent test of the operators' tools.

**How it showed:** A lien passed its expiry in a halt, and the link was then repaired. `extend` was refused although the venue still claimed it, and the position was closed when the market reopened.

**Cause:** A repair forgets the peer's version, so the ledger counted the venue as having just learned of overtime.

**Fix:** From version 7 the ledger keeps the height at which it first told the venue. A statement names the overtime and each lien in it, and a restored venue [runs version 6](old-rules-open-a-restored-ledger.md) before it is repaired.

**Test:** `a_lien_in_overtime_can_be_extended_after_a_repair`.
