# A move took the answer to something else

**Found by:** an independent check of sub-accounts, before they were released.

**How it showed:** A release and then a move were asked of one lien. The release's refusal ended the move, so the move's own drop stayed free
with the source, and the destination got no margin. A release at the venue, or a top-up that the venue sent back, could likewise be moved in its place.
The command line said "Moved" after any drop from the lien.

**Cause:** Neither a drop nor a refusal names its request, and a move took whichever came next.

**Fix:** A move is asked with `MoveRequested`. The venue always replies with `MoveAnswered`, just ahead of the drop or the refusal and in the same lane.
The reply repeats the request's deadline, so a move that a repair ended cannot be taken for a later one. A move is refused until the venue
has proved that it runs version 4. The command line waits for the move's own transfer on the source's feed.

**Cost:** One more message of 20 bytes for each move.

**Options that lost, by reasoning:** Counting a lien's open requests needs no new message, but the venue also drops unasked, and answers out of turn.
A reply that follows the drop could come in a later proof, and the units would be free in between. A drop that carries the destination would need no
state at all, but every reader of drops would have had to learn a second kind: the history, receipts, statements of backing and the audit.

**Test:** `a_move_takes_no_answer_but_its_own`, `a_move_is_answered_just_ahead_of_its_drop_or_refusal`.
