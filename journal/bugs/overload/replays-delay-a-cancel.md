# Copies of a trader's commands delayed its cancels

**Found by** reading, and then the independent check of known faults, script `known/j24-replays-delay-a-cancel`.

**How it showed.** While somebody sent a maker's old commands again, its cancels took 438 ms, and a bystander's 116 ms.

**Cause.** A copy waited in its signer's queue unless its deadline had passed.

**Fix.** The leader remembers the requests that it has put in blocks, and their copies wait with the expired ones.

**Cost.** 8 MiB on each leader. A request of an earlier term, or one that has been displaced, goes through its signer's queue once more.

**What failed on the way.** Remembering a request on arrival would put an honest resend out of order when its first copy had been shed.

**Test.** `copies_of_a_command_that_has_run_do_not_hold_up_its_signers_new_one`, in the replica crate.
