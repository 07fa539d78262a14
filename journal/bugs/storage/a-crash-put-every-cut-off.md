# A crash put every cut off, so a restart in it took longer

**Found by** a trace of the drill `restart-in-crash`, run alternately with `708256d`. It was a regression of a fix for [late proofs](../links-and-time/proofs-late-behind-a-backlog.md), and was never released.

**How it showed.** The venue's replicas restarted from a snapshot that was about 4 s old, where `708256d`'s was about 1 s old. They then wrote one large cut, and commits stalled until it was on disk.

**Cause.** Replicas took any second with over 20,000 proven messages for a backlog that drains, and put their cut off for up to 3 s. A crash brings more seizures and results than that for as long as it lasts.

**Fix.** Seizures and their results do not count. Each row is three runs at full size, on one machine of 32 threads. The last row had another machine of the same kind.

| | `outage_max`, s | `proof_p99`, s | Served, % |
| --- | --- | --- | --- |
| `708256d` | 3.7; 3.4; 2.9 | 0.42; 0.23; 0.31 | 95.3; 96.6; 97.2 |
| Before the fix | 5.6; 3.2; 4.7 | 1.75; 2.26; 0.99 | 87.0; 89.4; 91.0 |
| After it | 3.0; 4.2; 2.7 | 0.40; 0.58; 0.24 | 91.8; 93.9; 92.9 |

The run of 3.2 s then answered almost nothing for two seconds more. The drill still misses [its share of orders served](../overload/a-full-machine-sheds-orders-in-a-crash.md), and at times [its limit on the outage](../overload/a-restart-in-a-crash-can-take-over-three-seconds.md).

**Cost.** In a crash, cuts take each of the venue's replicas 0.20 cores, as at `708256d`, where they took 0.14. Each proven message is decoded once more.
On a full machine that probably costs `cascade` a few percent of its orders. Run alternately, it served 91.5, 98.0 and 96.8% without the fix, and 94.7, 91.5 and 76.0% with it, the last on a busy host. None of the six passed.
`lagging-relays` had a `proof_p99` of 2.7, 3.2 and 2.5 s, against 2.0 to 2.9 s before, on other machines. Its runs differ by too much to tell whether that is a loss.

**Test.** `the_seizures_of_a_crash_put_no_cut_off`, in the replica crate.
