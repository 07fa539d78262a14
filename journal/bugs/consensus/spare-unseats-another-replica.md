# A spare unseated another replica

**Found by** an independent check of the operators' tools, as `spare-unseats-another-replica`.

**How it showed.** A spare was started with a proposal for seat 2 that was never submitted. It was later given seat 3, with the same
folder. The replica in seat 2 then stopped for good, as replaced, and no machine held that seat.

**Cause.** The spare wrote its own claim to seat 2 in its roster. A roster did not say whose it was, so at the next start the claim
passed for news of a replacement, which peers take from any seated replica.

**Fix.** The roster names the seat and identity that wrote it. Any other replica drops what it says of that seat, and rejoins. In a
roster of an earlier release it drops a later holder than its file lists, if the folder has no ledger or the key is its own.

**Cost.** The roster's format is now version 3. Versions 1 and 2 are read.

**What failed on the way.** Nothing. Refusing the folder would have broken the promise that a replica which is given a peer's rejoins.

**Test.** `a_spare_that_waited_for_one_seat_can_take_another` and `the_folder_of_a_spare_that_was_never_seated_unseats_nobody`, in the consensus crate.
