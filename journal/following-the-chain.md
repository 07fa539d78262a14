# Following the chain

## The problem

An independent test put the habits of real nodes in front of anvil, and found six [bugs](bugs/vault) with one cause: the vault took any answer for the truth, and no answer for a no.
A short list of logs meant that nothing had happened, a null receipt meant fraud, and a block's number named one block. Three of them lost the reserve or credited tokens that did not exist.

## Choices

| Choice | Alternative | Why not |
| --- | --- | --- |
| One follower walks back from the final header by parents' hashes | Link each block to the one before, as signers did | A backend that stopped on an orphan has a chain that links perfectly |
| Logs come from receipts that match the header, wherever its bloom may have one | Read the last day's logs again now and then | An index that is wrong for a day still hides a request, and a trustee's waits for 90 |
| Blocks that are not checked yet are first searched in the index, newest first | Check every block before acting | A year is 2.6 million headers. A new guardian would cancel nothing for hours |
| A command checks 64 final blocks and the later ones, and searches for the rest | Keep a follower's file for commands too | The first `deposit` would take those hours. The depositor is told to use a node that it trusts |
| The follower keeps logs, and the reserve is rebuilt from them | Keep only the rebuilt state | Checking runs backwards and may correct old logs. A restored gate also asks for an earlier block |
| Progress is in a file of its own | Add it to the signer's file | 0.5.0 refuses unknown fields, so nobody could go back |
| A halt is known by its words | Take any refusal for a halt if another call at that block works | A provider with one pruned backend would pass that by chance, and the wrong items would enter the digest |
| Trial calls carry their own gas limit | Leave it to the node | Signers would disagree on whether a call runs out |

A call has three outcomes: a result, the contract's failure, and an error, which is no answer. One layer repeats a call for about six seconds while the node is busy or lacks the block, and one halves a search that is refused.

## Costs

These are counts of calls, and were not timed on a real node.

- A guardian now reads one header for each block, and the receipts of those whose bloom may match. A signer read those already.
- A server with no saved progress checks 256 blocks in a round, back to the vault's start. A guardian reports `not_ready` and does not inspect until then, although it cancels. Its node must keep that history.
- `deposit`, `vault show` and `vault apply` read about 140 more headers on Ethereum, with some of their receipts.
- Reports are as 0.5.0 made them, except for a token that is paused, allowlisted, unreadable or not yet in force.

## Tests

The simulated chain can give each server a node with habits drawn from a seed: limits on ranges, results and bursts, a short index of transactions, searches that end early, orphans and nulls. Pruned state has a story of its own.
Its token can be paused in three ways and have an allowlist, as the one on anvil can.
One of the first 104 seeds failed: with no old receipts and an index that gave nothing, a guardian could not find the float's deployment. It now reads the headers too.
Twenty-three rules were then taken out, one at a time. Each failed a story, two of them only after their stories had been made stricter.

**No real client has been run.** Debian 12 has no package that mentions Ethereum, and conda-forge, as far as it could be reached, has none of Geth, Reth, Erigon, Besu and Nethermind. So the words for halts and refusals are checked only against anvil.
