# Many ledgers, each with a relay for every link

## The problem

The brief's 1,000 machines are about 150 collateral ledgers. Each party runs a relay, and its command carries every link. A relay held three connections to the venue's leader for each link, so 37 ledgers passed the limit of 4,096.
A full leader then ended working connections, which dialled again and ended others. The rules also allowed only 64 collateral ledgers.

## Options

| Option | Outcome |
| --- | --- |
| One connection for each kind of lane | Rejected by arithmetic. It bounds connections, but 150 relays would still be sent 280,000 empty proofs a second, and deliver 225,000. One slow or false ledger would also hold up all lanes on a connection |
| Relays keep only the links on which they are first | Rejected. With three relays each link would have one, and losing it would delay a third of the links |
| **The venue reports each link's lag and relays, and each relay chooses** | Built, in `relay/src/choice.rs`. Lanes keep their own connections |

Anyone can inflate a count, so the count decides only how many spares a link has. The lag decides whether an honest relay steps in, and a relay can keep that low only by carrying the proofs.

In the model of 150 relays and 150 links, two first rules failed. When every relay joined a link that had two, a cold start passed 1,200 pairs of a relay and a link.
When relays joined by the share of links on which they were first, the second of three relays took minutes to join. They now join by the share that they carry.

## The question for a cluster

One machine of 32 threads holds about 30 ledgers beside a load. With 150, each with five replicas, two observers and a relay for every link:

1. Do the brief's promises hold under `steady`'s load?
2. What does the venue's leader pay for the links, in connections and processor time?
