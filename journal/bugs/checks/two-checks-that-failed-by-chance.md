# Two checks that failed by chance

**Found by:** a run of `.ci/run` on a commit that had passed it an hour before.

**A header took any value.** `scripts/check-api` sent `tidewater-end-mark: 7[n`, and got a statement with no end mark. A reader that mistyped the value would have
lost its protection silently. Any value but `true` or `false` is now refused. The fuzzer has a fixed seed, but its inputs still differ between installations.
Three more seeds, each with three times the examples, found nothing else.

**A test expected a snapshot to be current.** It placed seven bids, subscribed to the whole book, and found it empty. A gateway shares a snapshot for 100 ms or a little
more, and its updates then make that up, as [Guarantees](../../../docs/guarantees.md) says. The test's earlier `depth` feed had taken that snapshot, so the test failed when the machine was
fast. That cause comes from reading, and was not reproduced. The test now waits for exactly the seven bids.
