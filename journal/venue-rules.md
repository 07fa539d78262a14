# Where the venue's rules needed a decision

None of these was a measured trade-off. Each gives the choice and the reason.

| Question | Choice | Why |
| --- | --- | --- |
| Ranking for deleveraging | Keep holders in order of entry price, and rank the best 16 by profit ratio × leverage | An exact ranking values every holder of the market after each price. Entry price gives the order of profit ratios at any mark, so the index never needs sorting. A highly leveraged holder with a poor entry is reached later than an exact ranking would reach it |
| The deficit while a link is stale | A paced round of accounts, plus the most that prices could have added since | The exact figure is a full scan on each price, about 100 ms, for as long as the link is down. The estimate errs only toward caution, and by no more than the claims on that link |
| What the fund risks in a takeover | The position's whole value, and a short is deleveraged when its price doubles | With margin as the measure, a squeezed short loses many times the cap |
| The cap's base | The fund's value before the block's seizures, or now if that is lower | The first version counted the conversion fee of the very seizure that it had just issued, so an empty fund took over 0.222 contracts in a worked example |
| Downtime and funding | Time when the venue was down does not count toward the hour | The first version charged funding on waking from a night's stop, and seized a dollar for it |
| One dead price feed | An account waits for its old prices only while they could matter | The first version waited unless the account looked bankrupt, which was wrong both ways: see [review-money.md](review-money.md) |
| Debts that nothing covers | They stay on the account, and count against the fund's value | A later lock can still be seized for them |
| A lock in an asset that only its ledger has listed | It is dropped at once; a deposit to the fund is counted when the asset is listed | Two sets of operators cannot act in the same instant, and nothing should be stranded |
| Stages | Totals for each stage, moved when the account is next judged; a bounded sweep sends the events | Hundreds of thousands of claims can change stage in one block after a stop, and no decision may use an old stage |
