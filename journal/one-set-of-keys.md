# One set of keys for each ledger

Keys belong to links, and readers follow one set for each ledger. Three bugs came from choosing that set by ranking links that had drifted apart.
The rule is now that every link which is not frozen takes each new set, whether from a rotation or a repair. Their histories are then all tails of one list,
and a state carries the longest that the founding file leads to.

`any_sequence_of_procedures_leaves_links_fresh_and_keys_provable` draws rotations, backups, restores, suspensions, halves of repairs, an added ledger and dark links, on the real rules with no replicas.
After each step it checks three clients' memories and a running audit, and once no repair is due, the links and a full statement. 300 seeds passed, and `TIDEWATER_SEEDS` sets their number.
It draws no replacement, retirement, change of operators, activation or trade, and plans its repairs without the command line.

## Options that lost

- **A lineage for each link.** It changes a public format, and a state would grow with the number of links.
- **Handing a link over only once its statement has ended.** A third link retires the same keys meanwhile, so the pending half had to be accepted anyway.
- **Epochs from the time alone.** Both parties must reach one plan by themselves, and two restores within minutes can still repeat an epoch.

## Limits that stay

Each has a test that is expected to fail.

| Limit | Why | What that does not cover |
| --- | --- | --- |
| Stolen retired keys are believed while their thief keeps honest relays from the linked ledger | That ledger, a saved statement and a client of the thief's gateway get the same bytes as if there had been no rotation. Keys that expire would only set a date for the theft, and end a link that misses a rotation | A client of a gateway that can also reach three replicas could always ask them. It would open five connections every 10 s, which gateways exist to prevent. This was not built |
| A machine that is restored with its memory can lose a saved block | Let A, B and C save a block, B go back, and A and C crash. B, D and E then hold what they would if B had only paused and the block had never been proposed, when they must go on. Only A knows what B acknowledged | A replica could rejoin after any long pause that its clocks show. A ledger that stalls with one replica down would then never resume, against the promise to serve with a majority. A hypervisor's generation id could tell the two apart on some platforms, and was not tried |
| Three machines that reboot with old folders | All five disks are as a power cut before the block would have left them | |
| Two followers of 0.2.0 pass on strangers' calls | Their reports are the same bytes as those of a blocked port | Ignoring all reports before version 4 would leave a blocked leader in place, to spare a handover |

A restore also loses refusals. A command can then run although it was refused, if the restore ends before its deadline, which is at most a minute away, and somebody sends it again.
Refusing every deadline up to a minute after a restore would end that, and would stop cancels, closes and top-ups for that minute. This was not built, so it is an open bug.
