# A gateway can lie about what it reads

**Found by:** the project's own review, W20 in the list of known faults.

**How it showed:** In a test, a gateway hid a balance, and its client reported none.

**Cause:** Only [the outcomes of commands](j22-lying-gateway-in-rust.md) and proofs are signed. Reads and feeds are not, and neither is the history, which the gateway keeps itself.

**Fix:** None. A Rust client that reads from the replicas needs no gateway, and nothing that a gateway says changes what is signed or what a ledger does.

**Cost:** None.

**What failed on the way:** No fix was tried. A client with no way to the replicas can tell a false read only by a replica's signature on it. That is a new protocol for every query and feed, in
both clients, and a signature for each answer. It would still not cover the history, which no replica holds.

**Test:** `a_false_read_is_not_believed` is expected to fail.

**Still open:** All of it. A program should resend a command's signed bytes, and not sign it again because a read does not show it.
