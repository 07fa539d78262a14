# It is cheap to fill a history's disk

**Open.** The part about gateways with `--risk` has [its own file](../overload/strangers-shut-the-risk-desk-out.md).

**Found by:** the project's own review, J39 in the list of known faults.

**How it shows:** One unit of an asset pays for 10,000 commands an hour on its ledger, which take about 5 MB of history. No data is lost, and no answer is wrong: a history whose disk is full stops, says so, and catches up.

**Cause:** Commands cost no fee. A collateral ledger has no prices, so its allowance goes by units.

**What failed on the way:** The allowance was cut to a tenth, one command an hour for each minimum balance. The test below then passed, but five others in `collateral` failed. Two of them showed small
holders refused with `past_limit` after two commands, among them `a_seizure_after_a_keeper_has_used_its_half_does_not_shut_the_owner_out`. Those who cannot send a command cannot renew a lien.
It also gains little: the units are only held and never paid, so ten of them buy the same flood again. That is true of any allowance, and only a fee would end it.

The history cannot fix it. Each of those commands changes a lien or a balance, and a statement that left one out would not add up. Operators who know an asset's price can raise its minimum balance, which the allowance follows.

**Test, expected to fail:** `one_unit_buys_under_a_thousand_commands_an_hour` in `collateral`.
