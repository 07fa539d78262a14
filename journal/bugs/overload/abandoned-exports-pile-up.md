# Abandoned exports ran a replica out of memory

**Found by** the independent check under stress, script `stress/abandoned-exports-pile-up`.

**How it showed.** A client with no key asked for `State` and hung up, again and again. 1,224 copies waited, and the replica passed 3 GiB.

**Cause.** The limit of two counted the calls that were waiting, and not the copies that they had begun.

**Fix.** The copy owns its turn until it is freed, and one whose reader has gone is dropped. A new reader waits up to 0.5 s for a turn.

**Cost.** A third reader is refused after 0.5 s, and not at once.

**What failed on the way.** Nothing.

**Test.** `an_abandoned_export_keeps_its_turn_until_its_copy_is_freed`, in the replica crate.
