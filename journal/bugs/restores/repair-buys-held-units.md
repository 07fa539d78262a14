# A repair bought held units, or settled them and was then refused

**Found by.** An independent test of held units and restores.

**How it showed.** A wrong report had 206 FERRO held for a debt of $1,060. A repair that differed only in a bystander's lien gave the owner $20,659 of cash in their place.
With the limit that `evidence` gave, the statement was refused, and the units were then in no account.

**Cause.** A return is an ordinary payout, and a statement that did not agree turned every undelivered payout into cash. It did the same to seizures whose results a restored venue had forgotten.
Held units were settled before the verdict.

**Fix.** From version 5 the venue remembers what it has returned, and sends that again. It confirms the seizures that the stated totals show to have run, and settles held units only if a trial shows that the statement will be applied.
Sending every undelivered payout again was rejected, since it would pay gains that rest on a [shortfall](../../shortfalls.md).

**Cost.** The venue stores up to 10,000 owners' returns for each link, and compares a statement twice while units are held. Held units whose whole seizure a restored venue forgot are still bought, at the reported price.
The audit cannot tell a return that is sent again from another payout.

**Test.** The last four tests in the venue's `repair/held.rs`.
