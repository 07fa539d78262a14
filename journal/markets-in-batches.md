# Many markets in one proposal

Listing 200 markets took 800 commands, since each proposal needs four and must run before the next can take its id. It now takes four. Halting them all took 200 proposals.

| Choice | Alternative | Why not |
| --- | --- | --- |
| Only markets' terms and statuses | Any operations in a batch | All or none needs every check apart from its change. An asset must also be listed on its own ledger |
| Each part is recorded as the operation that would do it alone | One event for the batch | The history, the audit and gateways would each need a second case |
| A batch is outdated by the blocks in which its settings last changed | A digest of every old value too | The blocks already catch a value that has come back, which a digest does not |
| `halt --all` is an operation of its own | A batch of halts | It would hold only 256, miss a new market, and be outdated by one market's change, in an emergency |
| Every change of status rests on the last `halt --all` | Only on its own market's | A proposal to reopen a halted market, later in the same block, would undo the halt |

There is no `reopen --all`, since it would also open the markets that were halted or reduce-only before. A file of `reopen` lines does that job.
