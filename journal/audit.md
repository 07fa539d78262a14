# An audit that trusts no ledger's clock

## The real height

P2 must be checked against a collateral ledger's real finalized height. While relays are silent,
nothing in the venue's blocks says what that is. Four ways were considered:

| Way | Verdict |
| --- | --- |
| Compare the two ledgers' stamps | Unsound. Drills step clocks, and the design never needs them to agree |
| Use the heights in the venue's own proofs | Sound, but it is the venue's view again, and blind in exactly the case that matters |
| Compare the moments at which the audit receives the two records | Unsound. A venue record can be read long after its stamp, when the other ledger has rightly moved on |
| Compare a collateral record's arrival with a venue command's *sending* | Sound: the block is stamped after the sending, and the record committed before its arrival |

The last one needs commands, so a live audit sends its own, which the venue refuses. The tests give
the ledgers clocks that are 37 hours apart.

## Following the venue rather than running it again

A collateral ledger is small, so the audit works it out again from its inputs. A second venue would
have to repeat every choice (whom to liquidate first, how much work fits in a block), and each
harmless difference would be a false alarm. The audit takes the venue's events as its choices, and
checks that each was allowed. That misses what the venue *fails* to do, so two checks watch for
that: a lapse that is never announced, and a debtor who is never seized from.

The model was written from the design's text, without reading the venue. Its first run against the
real venue, on 300 seeded histories of 1,200 steps, found no disagreement.

## Two planted bugs were missed at first

Neither was a hole in the audit: the rehearsal had not made the bug do anything. The second run of
a seizure found too little left in the lien, and the trader who placed an order on a stale link had
enough realised cash to cover it. The rehearsal now has a second lien, and a trader with no cash.

## A ratio that was too good

The first proof benchmark put `ics23` at 10.7 s for 500,000 messages, a ratio of 36. A profile had
32% of the time in the system allocator's `_int_malloc`, on a heap that building the proofs had
fragmented. With mimalloc, which the product uses, it took 2.85 s, and the ratio was 13.6.
