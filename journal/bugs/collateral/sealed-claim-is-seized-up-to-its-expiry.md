# A sealed claim is seized right up to its expiry

**Found by.** The drill `short-fuse`, which failed once in CI, and twice in 108 runs on a busy machine.

**How it showed.** Two of 27,000 seizures landed after their liens had expired, with the venue down for half the window. The audit was clean.

**Cause.** A lapsed claim stays while its owner has a seizure unconfirmed on a dark link, and stands in for that seizure. With prices moving, it did so again for each new loss,
right up to its expiry, although its owner had no debt and much other credit. A trace of a run that failed showed both late seizures to be of this kind.

**Fix.** A sealed claim stands in for no other link in its last 10 s, or its last third of a window if that is less. It is still tried for a debt that nothing else can pay.
Stopping at the seal or at half the window was rejected, since a loss after that would rest on the dark link alone while a lien that could pay went home.

**Cost.** A loss in those last seconds rests on the dark link's seizure and the owner's other claims.

**Test.** `a_sealed_claim_pays_for_a_dead_link_only_while_the_seizure_has_time_to_land`.
