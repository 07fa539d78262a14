# When a keeper's top-up counts

A keeper cannot tell a dead ledger from a slow one. If it waits, the position may be lost. If it does not, it may lock too much, which the owner can release.

So a top-up counts for 3 s of the venue's proven clock, and after that only if its own ledger shows it and the link is fresh. The keeper then turns to other assets.
It sends no more of the first until its ledger shows the top-up, or a state past its deadline. A gateway that holds commands back can thus have one shortfall met once from each asset.

| Option | Why not |
| --- | --- |
| Count a command while its link is fresh | The link stays fresh when only the keeper's path to that ledger is cut |
| Go by the receipt | It may be lost or false |
| Count the 3 s on the keeper's clock | A gateway could repeat old states for that long |
