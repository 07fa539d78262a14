# How a gateway shares feeds

## The problem

Tens of thousands of clients on one gateway may read the same book, and each reads its own account. Any of them may stop
reading, reconnect with an old position, or name a position that does not exist. None of that may cost the others, and a
replica must see a load that does not grow with their number.

## Options

1. **Follow every block, and sort events into topics on the gateway.** One stream for each ledger, but every gateway
   then receives everything, so the followers' traffic is the whole ledger times the number of gateways. Not built.
2. **One subscription for each topic, and a queue for each reader.** The usual design. A slow reader's queue must be bounded
   by cutting it off, and the bound times the readers is the memory that a gateway may need. Not built.
3. **One subscription for each topic, one short log, and a place in it for each reader.** Chosen. An update is encoded
   once. A reader that stops costs nothing more, and if its place has left the log it gets a snapshot and carries on.

## What needed care

- A position is a block and a count that the *subscriber* owns. So any gateway or replica can continue any feed, and
  nothing has to agree on numbers.
- The first subscriber's position opens the shared subscription. One that named a block far ahead would have silenced the
  topic for everyone, so it is cut to the newest block that the gateway has heard of.
- A client that resumes from before the shared log gets a subscription of its own, and joins the log when it has caught up.
  A snapshot would have been simpler, but would lose fills that a replica could still replay.
- A stream that a slow client leaves unpolled must not hold a place in a fair queue, or it blocks everyone behind it.
  So snapshots and margins are fetched in tasks of their own.
- Proofs are shared in the same way, but the shared stream starts from the source's own account of the lane, never from a
  relay's. Deliveries are merged only when the leader accepted the first copy, and each relay keeps its own connection,
  because the leader shares its checking time by connection.

## Wrong guesses

- Committed reads were first sent to "a follower". With three replicas dead there are none, only candidates, so the read
  that exists for an outage failed in one. A test found it, and they now have a connection that accepts a candidate.
- Derived JSON readers were assumed to match their derived schema. Schemathesis showed that `"type": 0` was taken as the
  first variant. Input is now written out again after reading, and must have the same shape.
