# A second restore refused ranges whose entries all stood

**Found by** an independent test of the operator's tools.

**How it showed.** The venue was restored from an old backup and then from a later one. No cash statement could end in the blocks that came back, or in the 4,096 before them.

**Cause.** Nothing compared those blocks with the ledger's, so they counted as a gap whose entries might be lacking or false.

**Fix.** The history keeps the terms of a branch that it leaves. If the ledger's first record is of a block and term that the branch had, all earlier blocks are the same. If the branch also had no gap there, statements pass over the new one.

**Cost.** Up to 4 KB for each restore. The fund's ranges are still refused there, since the first restore removed its fees. So are everyone's if the later backup has no record of a block that the history stored, since nothing then shows that they agree.

**Test.** `a_range_may_end_in_or_before_blocks_that_came_back_whole` and `no_range_ends_in_blocks_that_came_back_in_part_or_may_differ` in `crates/access/history/tests/history`.
