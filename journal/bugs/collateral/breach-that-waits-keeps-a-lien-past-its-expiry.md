# A breach that waits for the book keeps a lien past its expiry

**Found by** an independent test of money on an aged deployment of 0.5.0.

**How it showed.** An account was in a shallow breach with an empty book, and owed nothing. No price was in doubt. A lien of 20 s that gave no credit was still locked 20 s after its expiry.

**Cause,** from reading. `remedy` drops lapsed claims only for an account that is not short, and the wait for the book has no end.

**Still open.** No fix has been tried.

**Test.** None.
