# A whole deployment on one slow machine sheds orders in a crash (open)

**Found by** the drills `cascade` and `restart-in-crash`, J13 in the list of known faults.

**How it shows.** All 20 replicas, the relays and the load share 32 slow threads. At 80,000 orders a second, twice the usual rate, the venue answers about 70,000 and refuses the rest as `overloaded`.
`cascade` then serves 92 to 95% against its `served_min` of 99%, and `restart-in-crash` 92 to 94% against 95%. `708256d` meets both on a quiet host. Nothing is lost, and proofs stay within their 2 s.
[Those figures](../../figures-of-0.2.0.md) are of `5f6079a9`.

At `efc80d86`, on a busy host and with an order deadline of 3 s, `cascade` served 15 to 51%. In the quietest run the median order was answered after 8.3 s,
2,163,458 commands were refused as `deadline_passed` and 1,330 as `overloaded`. 0.2.0 served 64% beside its 46%. The likely cause is that [orders expired in their connections](orders-expire-in-their-connection.md).

**Cause.** [Every replica now checks every signature](../consensus/macs-split-the-followers.md), and the machine has no cores to spare for that. These are means of 12 s at the peak, in three runs of each build, taken alternately.

| | `708256d` | With every signature |
| --- | --- | --- |
| Commands a second | 79,000 to 80,000 | 63,000 to 71,000 |
| Signatures that a follower checks, for each command | 0.02 | 1.00 |
| Cores of a follower's checks | 0.27 | 1.6 to 1.7 |
| Cores of the venue's five replicas | 11.4 to 11.8 | 14.0 to 15.2 |
| A follower's thread of execution runs, and waits for a processor, % | 60, and 11 to 13 | 53, and 27 to 29 |
| A committed block waits for a follower, ms | 6 to 13 | 21 to 34 |

The trace shows no plain fault. The leader checks each signature once and so does each follower, on the pool and not on the thread of execution. A check takes about 21 µs, mostly in the curve's arithmetic.

**What failed on the way.** Larger batches at followers, and two designs that keep MACs: see [that bug](../consensus/macs-split-the-followers.md). [Ending the longer gaps between cuts](../storage/a-crash-put-every-cut-off.md) took `restart-in-crash` from 87 to 91% served to 92 to 94%.
A machine for each replica should be enough, since a follower takes under three cores, but that has not been measured.

**Partial fix.** [Two replicas attest each trade](../../attested-trades.md). That gives 2.1 to 2.3 checks an order, and 2.7 to 4.5 once execution is overloaded. [Execution now binds](../../the-leaders-thread.md#what-binds-now).

**Test.** `the_signatures_of_a_crash_fit_the_cores_that_one_slow_machine_has_for_them`, in the replica crate. It counts the real checks, and gives each a fixed cost. Only the drill can show that a check has become cheaper.
