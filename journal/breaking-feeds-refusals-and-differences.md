# Trying to break multiplexed feeds, final refusals and differences

A tester that wrote none of them ran [the new feeds](cost-of-a-crowd.md), [final refusals](final-refusals.md) and [snapshots as differences](writing-less.md) on real processes at `9a67ea1c7`.
Each run had a venue, one collateral ledger, four observers, two feed servers and two gateways, on three cores of an overloaded machine. So only answers were judged, and not times.

## Method

Five runs of two to four minutes had 158 accounts, most of them quiet. About 600 feeds of accounts, a book and its trades were read on the binary stream and the WebSocket, and half moved every few seconds.
Each update and snapshot was compared with the observers' records: byte for byte on the stream, and by block and number of events on the WebSocket. Two runs had enough events to pass the 16 MiB that a replica always keeps.

For refusals, six senders shared a pool of orders, and resent them to the leader and through gateways. Meanwhile the replicas were flooded, stopped 80% of the time, and killed or paused every few seconds.

The check caught dropped and swapped updates and false refusals that were planted in a record. Its pattern for a book's events once matched an order's id, which raised false alarms in two blocks.

| Promise | Checked | Broken |
| --- | --- | --- |
| A feed has no gap, repeat or false event, and comes back without help | 390,000 binary updates, 144,000 of the WebSocket and 54,000 of the Python client | 0 |
| An account's or book's snapshot is true | 15,000 | 0 |
| A mark covers all that came before it | 470,000 | 0 |
| An order with a receipt of block 0 never runs | 5,772, of which 1,920 were also sent into a block | 0 |
| An order that ran is never finally refused | 5,443, of which 1,292 had another copy shed | 0 |
| An acknowledged order is in the records | 34,000 | 0 |
| Both observers end with the same records, and no gap | Five runs | 0 |
| No replica logs that its hash differs | Three of those, and the drill | 0 |

Every role was killed and paused, and so were both feed servers with both observers. All five replicas and both observers were killed together 22 times, some within 0.2 s of a start.
Replicas were emptied, and killed again as they rejoined. Backups were made from running replicas and observers, and the venue was restored from an observer's. That link was not repaired, so that run's audit left its claims unchecked. The other audits were clean.

A drill added 14 such kills to a crash of 2,700 traders, one of them after 38 s of cuts, and two emptied replicas fetched snapshots. It passed.

Partitions, power cuts, TLS, an upgrade from 0.4.0, states of full size, and the TypeScript client were not tried. No feed server had enough connections to show that all its threads were in use.

## One honest relay could leave a link late

This comes from a line-by-line model of `relay/src/choice.rs`, and not from real processes. A relay tried three late links for 4 s each, and more only where its proofs came first.

| Case | Worst lag | With the fix |
| --- | --- | --- |
| Of four ledgers, three go down, and the other's relays stop 0.4 s later | 4.8 s | 1.8 to 2.0 s |
| Others carry each of 40 links only while the honest relay does | 12 s | 1.8 to 2.8 s |
| The same with 150 links | Past 2 s for 73% of the time | 2.2 to 3.6 s |
| All other relays of 150 links stop at once | 2.0 s | 2.0 to 3.2 s |
| A link loses its relays just as 15 ledgers go down, or 50 | Not modelled | 6 s, or 14 s |

The fix keeps a relay on a link that it has rescued twice, and ends a trial after a second. The lower figures assume that a link is on time one round after it is taken up, as the first column does. The higher allow two.
The whole cure is to ration only connections to the venue, and to dial it once the other ledger has answered. A ledger that is down would then use no trial.

## One address could keep newcomers out of a full replica

1. Fill a replica's connections from one address. Make a call on each every 5 s, and redial any that is ended.
2. Connect from another address, and make the first call 20 ms after `Welcome`.

None of 30 newcomers was served, at one dial each. The newcomer ends one of the stranger's connections, whose redial ends the newcomer: that has asked for no work yet, so it is idle, and idleness counts before the addresses' shares.
At `edba49a66` all 30 were served, unless each of the stranger's connections had a subscription. An idle connection should make way only for an address that has no more than its own.

By reading, a stranger with many addresses now needs no redialling. With k busy connections at each of 4,096 / k addresses, nobody gets more than k. Sixty-four addresses fill a follower's places for forwarding.

## A silent observer costs feeds their updates

Both feed servers were restarted while one observer was down or starting. In two of seven tries, feeds that were under a second behind waited up to 2 s and got snapshots, although the other observer was up.
With both observers starting, quiet feeds got nothing for over 3 s.

The likely cause is in `replica/src/serve/feeds/refill.rs`. Each step of its search opens a new reader at a random observer, and takes a second of silence to mean that the position is too old. It should keep the observer that answered.

## Only read

- **The drill's cheap signatures** cost a replica the same. They are valid and all differ, a batch is checked with the replica's own random weights, and only keys are cached. They are used only on a cluster that the drill founded, and never by a machine that joins.
- **No changed test of the runtime, the gateway, the client, the table or the ledger is looser.** One was replaced with its design: a busy row is now saved whole once in 32 cuts, where it was never saved unchanged. The gateway's log lost its checks of `trim_after`, which is gone.
