# A restore from before a replacement lost the records that followed it

**Found by** an independent test of the operators' tools, in 0.5.0.

**How it showed.** The observers refused the restored snapshot and waited for the next. The history had a gap for good.

**Cause.** Fewer than two of its signers still held their seats.

**Fix.** A base is taken on one replica's word, as the log is, and checked at the first signed hash. Signing it again would not do, since replicas may load different backups.

**Test.** `a_base_is_taken_although_its_signers_have_lost_their_seats`.
