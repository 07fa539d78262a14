# Python's `extend_all` on a silent ledger made a top-up on a sound one expire

Found by an independent test of the clients.

**How it showed.** With four gateways and one ledger paused, a top-up behind two such calls failed unsent after 16 s.

**Cause.** Each call held the line common to all collateral ledgers while it asked every gateway in turn.

**Fix.** With an asset, it moves to that ledger's line before it reads, and takes the first answer that has that ledger. Without one, it leaves the common line at the first answer, and asks other gateways from the silent ledger's line.

**Cost.** One more read for each silent ledger. A gateway waits 3 s for a silent ledger, so each call with no asset still holds up later ones for that long.

**Test.** `test_asking_other_gateways_for_a_silent_ledger_holds_up_no_other`.
