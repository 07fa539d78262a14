# Trying to break observers, feed servers and sessions together

The three were built apart. A tester that wrote none of them ran them on real processes at `a234b4fb6`: a venue and one collateral ledger, four observers, two feed servers and two gateways.
They shared three cores of a busy machine, so only answers were judged, and not times.

## Method

Five Python clients traded. Three more keys raced each order against a later cancel of its session, asked for a list, and sent the order again. Eleven readers of the binary stream
and four of the WebSocket followed books, trades and accounts, and some moved between servers every few seconds. Each update and snapshot was compared with the observers' records.
The check caught a dropped update, a swapped one and a false refusal that were planted in a record. Its pattern for trades raised false alarms in two runs: it missed the ids that follow a restore, and once matched other bytes.

| Promise | Checked | Broken |
| --- | --- | --- |
| A feed has no gap, repeat or false event, and comes back without help | 92,000 binary updates and 12,000 of the WebSocket | 0 |
| A snapshot is true, and a feed server's is linearizable | 800 | 0 |
| A mark covers all that came before it | 24,000 | 0 |
| An order that a client reported as refused never ran | 2,600, of which 188 were shed | 0 |
| No order ran after a later cancel of its session, or once it was listed | 1,200 were listed | 0 |
| Trading goes on with no observer, or no feed server | 1,100 and 880 trades | 0 |
| Both observers end with the same records, and no gap | Six runs | **1** |

The faults were kills and pauses of every role at once, emptied observers, an emptied replica, 90 MB of log with no observer, a flood on starved replicas, and a restore of the venue with one observer paused.
Partitions, power cuts, a full `held/`, TLS and the Rust and TypeScript clients were not tried. A seventh run's record was lost to a mistake in the script.

## Records were lost although replicas held their log

1. Stop both observers, and run until the log has been purged.
2. Empty one replica's folder, and let it rejoin. It holds nothing for the observers.
3. Stop the other four, as a power cut would, and start the observers.

One replica's `records_gone` was enough after 5 s. Both observers took a snapshot, and the four then deleted 71 MB that they had held. The audit could no longer run from the start.
The simulator's seed 69 lost records in a second way: only the leader held the log, and a leader sent none.

An observer now gives up its place only when three replicas lack what comes next, and the others lack it too or stay silent for 5 s. A leader sends the log to a listed observer that no follower could serve, until it has caught up.
Waiting for all five was rejected, since one dead machine would then keep both observers from ever recording again. A plain standby keeps no records, and still goes by one answer.
With that, the same steps on real processes left no gap and a clean audit, and seed 69 passes.

**What is left.** If three replicas lack the log and its holders are away for over 5 s, the records are still lost. The whole cure is for replicas to keep what no observer has records of, with the state from before it,
and for an observer to execute that later. `doctor` does not report a gap in the records, though `TidewaterRecordsHaveGap` does.
