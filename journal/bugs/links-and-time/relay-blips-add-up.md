# Short cuts added up to a false warning about the MTU

**Found by** the independent check of the [fix for a wrong MTU](wrong-mtu-between-a-relay-and-a-leader.md), which caused it. Script `relay-blips-add-up-once-a-ledger-is-off`.

**How it showed.** With a retired ledger off, every cut of 2.5 s from a relay's third on logged a warning about the MTU, and asked for another leader of the venue. None was deposed.

**Cause.** The relay counted unanswered questions about the cursor as stalled deliveries. Only a delivery resets the count, and that lane had none.

**Fix.** A wait counts only if the oldest unanswered call is a delivery.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `an_unanswered_question_is_no_stalled_delivery`, in the relay crate, tests the distinction. Only the script shows the warning.
