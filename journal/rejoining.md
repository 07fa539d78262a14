# Rejoining with a disk that may be old

## The problem

Raft assumes that a replica remembers what it acknowledged, and a replica cannot tell from its disk that the disk is old.
[The manual](../docs/replication.md#old-empty-and-damaged-disks) gives the rule that was chosen: a witness, and a floor from either of two sources.

From reports, a replica takes the second round's highest term and highest log. Until it has caught up it repeats the reports, and keeps the lower position.

## The simpler rules, and what breaks them

Each clause is there because a schedule breaks the rule without it. With replicas A to E and leader A:

| Simpler rule | What goes wrong | Test in `traces` |
| --- | --- | --- |
| One round of reports | B acknowledges a block and is wiped. C, D and E report without it. A commits it with C and B's forgotten acknowledgement, is wiped, and reports nothing. B, D and E elect a leader without it | `one_round_of_reports_is_not_enough` |
| Report only synced entries | A sends a block before its own sync. B acknowledges and is wiped. A's report omits it. A then commits it with C | `reports_must_include_unsynced_entries` |
| A count of writes as the witness | E is wiped, rejoins, and acknowledges a block. Its earlier disk, with more writes, is put back and passes | `an_earlier_disk_with_more_writes_does_not_pass_the_witness` |
| A floor never drops | At a cold start only A holds an uncommitted block, which becomes everyone's floor. A is wiped, and nobody can win | `a_floor_drops_when_its_only_holder_is_wiped` |
| A floor lives only in the process | After a cold start D and E stop, and B restarts before it has caught up. Three good replicas are stuck | `a_floor_outlives_the_process` |

## Counting lost disks

A replica that is empty or has lost writes says so in its reports until it has caught up, and reports give no floor while three say so.
Three peers record each incarnation that gets a floor before it acknowledges anything, so a folder from before then is recognised as old.
A copy that ran and never got a floor costs the first folder nothing. A replica that is given another's folder ignores what that folder says of its last owner's seat.
