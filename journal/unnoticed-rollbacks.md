# Replicas that go back unnoticed, or lie

## A machine that is restored with its memory

A, B and C save a block. B goes back with its witness, and A crashes. B, D and E could then elect a leader without the block, although C was up. That took only two faults.

B cannot know that it went back, and its clocks need not show it. But its connections are dead, so it must make new ones. From any new connection until its next exchange with a leader,
a replica now asks all four peers for their logs' ends before it stands or grants a pre-vote. It waits half of `--silence` for them, and lets a sound peer with a longer log go first, for at most eight times `--silence`.

| Option | Outcome |
| --- | --- |
| Ask after a new connection | Built. It needs no new message, and an ordinary failover asks nothing |
| Ask before every election | Not built. Under load logs always differ a little, and a silent replica would slow every failover |
| Rejoin after a pause, and give up after a time | Not built. It needs a clock that shows the pause, and with A down it gets no floor |

An election just after a restart can take one `--silence` longer if a peer is silent, and eight more if the longer log cannot win.
The tests are `a_machine_that_is_restored_with_its_memory_loses_no_block_while_another_holder_answers` and `a_longer_log_that_cannot_win_holds_up_an_election_only_for_seconds`. They restore the disk and the witness under a new process. No real virtual machine was restored.

If C does not answer in time either, B, D and E see what they would had the block never been proposed, and [must go on](one-set-of-keys.md#limits-that-stay).

## Three machines that reboot with old folders

The five disks are as a power cut before the block would have left them, so only an outsider can know. Asking a linked ledger or a standby before the first election was considered, and not built:

- A receipt leaves before either has heard of its block, so they can agree with the old folders about a block that was confirmed. To close that gap, every receipt would have to wait for them.
- A ledger must start while its links are dark and with no standby, so silence would have to count as agreement.
- A linked ledger that has seen lost messages already freezes the link, if its checkpoint contradicts what the ledger has sent.

Take two runs with dark links and no standby. In one, A, B and C confirm a block that D and E never hear of, and then reboot with folders from before it. In the other, they lose power before it is proposed.
Every disk, memory and linked ledger is then the same in both. The second must go on, since it has lost nothing, so the first does too.

Such a check would still reveal many real cases sooner, so the limit could be narrower than it is. It cannot be removed.

## A replica that lies

Two quorums of three in five can share one replica. If that one lies, it can help each of two separated pairs to commit another block. Neither pair can tell that from the crash of the other two, after which it must go on.
Quorums of four would stop one liar, but could not serve with two replicas down. So no protocol both saves with three of five and survives a liar.
That two liars can also forge a trade or a snapshot is a choice, made for speed and for rejoining with few peers.
