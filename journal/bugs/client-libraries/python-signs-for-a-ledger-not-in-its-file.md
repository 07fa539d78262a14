# Python believed any refusal for a ledger that its file lacked

**Found by:** the independent check of clients and tools, script `file-without-an-added-ledger-believes-refusals`.

**How it showed:** With a file from before `add-ledger`, a top-up on the new ledger ran, and was raised as refused on one gateway's word.

**Cause:** Having no identities for a ledger was taken for having no file.

**Fix:** Nothing is signed for such a ledger, and a refusal of bytes that are resent to it is an unknown outcome.

**Cost:** The file must be refreshed before a lien on an added ledger can be changed.

**What failed on the way:** Nothing.

**Test:** `test_a_refusal_on_a_ledger_that_the_venue_does_not_name_is_not_believed`.

**Since then:** the client [checks a replica's signature on every answer](../../signed-answers-in-the-clients.md), and learns later names and ledgers that way. `test_outcomes.py` and `test_signed_answers.py` have replaced the tests above.
