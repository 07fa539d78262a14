# It is cheap to fill a history's disk, or to keep a gateway with `--risk` busy

**Open.**

**Found by:** the project's own review, J39 in the list of known faults.

**How it shows:** One unit of an asset pays for 10,000 commands an hour on its ledger, which take about 5 MB of history. Any caller of a gateway that runs with
`--risk` can keep its one scenario running, so that others get `overloaded`.

**Cause:** A collateral ledger has no prices, so its allowance goes by units. A gateway does not know who its callers are.

**Why it stays open:** Neither loses data or gives a wrong answer. A history whose disk is full stops, says so, and catches up.

The history cannot fix it. Each of those commands changes a lien or a balance, and a statement that left one out would not add up. The ledger can only charge more
units for each, and no default suits every price: one that makes a cheap asset's flood dear would stop the owners of a dear one from renewing their liens. Operators who know the
price can raise the asset's minimum balance, which the allowance follows.

A gateway with `--risk` already takes at most one core and two copies of the state, however many ask, and the option is off by default. A queue in place of `overloaded` would
not help, since a stranger can join it any number of times. Telling the risk desk from a stranger takes a login, which is the job of the proxy before that gateway.

**Test, expected to fail:** `one_unit_buys_under_a_thousand_commands_an_hour` in `collateral`.
