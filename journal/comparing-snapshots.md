# Comparing a snapshot before it is kept

This was replaced by [snapshots as chains of cuts](incremental-snapshots.md), whose hashes are compared.

## The problem

Replicas that start fetch the newest snapshot in their group, and whole states were compared only once a minute. If one
state went wrong in memory, its snapshot and two fetchers made three, and the two right replicas deleted their state.
`a_state_that_has_gone_wrong_is_neither_kept_nor_fetched` stages it.

## Options

| Option | Outcome |
| --- | --- |
| Offer a snapshot only after the next comparison | Rejected. At full load the newest is about 7 s old, and would be up to 60 s old. Replay runs at five times real time, so a restart would take up to 12 s. The leader's own transfers would stay unchecked |
| Count a source and its fetchers as one voice | Rejected. If all five fetch, nobody is left to disagree |
| Have one peer checksum its state at the snapshot's entry | Chosen. Every snapshot on a disk has passed, so nothing needs a mark or a filter |

The peer pays for one frozen copy and one encoding, with no compression and no disk. That was not measured at full size.
If it matters, the peer could keep that copy as its own snapshot, which would cost nothing more than before.

## What went wrong

The first version named an entry 100 ms ahead, which stretched short intervals. One entry ahead is enough: word of it
travels one hop, and a commit takes three.

A peer that was cut off cost two seconds and a wasted snapshot, so the author now asks for a report first.

Two old tests then failed by chance, and showed that turns went to whoever checked first: one replica took no snapshot
while others took two. The gap between snapshots now closes as a replica becomes overdue.
