# A small statement could fill the verifier's memory

**Found by** an independent check of the verifiers, with a lying gateway and a lying replica.

**Cause.** An absent ledger takes one byte in a statement and hundreds in memory, and their count was checked only after all had been read. That needed no signature.
Python read a gateway's answer to its end, however long it was.

**Fix.** A count over 64 is refused before anything is read, and Python stops at 2 GiB. A file of empty messages still takes eight times its size.

**Tests.** `more_parts_than_there_can_be_ledgers_are_not_read` and `test_an_answer_that_never_ends_is_refused`.
