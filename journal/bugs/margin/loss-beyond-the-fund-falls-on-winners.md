# A loss beyond the fund falls on solvent winners

**Found by** the independent review of the documented limits (W11).

**How it showed.** Deleveraging closes a solvent trader's position at the bankrupt's price, which can be one leg of a hedge. A write-down takes gains, even unrealised ones.

**Cause.** A price can jump past an account's collateral by more than the fund holds.

**Fix.** Not fixed. In a sweep, [hedgers now pay last](hedger-pays-before-winner.md), and the fund repays write-downs when it can.

**Cost.** None.

**What failed on the way.** No rule can prevent it. The winners' claims then exceed all that is locked and pooled. Leaving them whole would grant margin that nothing backs, which the brief forbids.

**Test.** It is a [known limit](../../../docs/guarantees.md#money), and `a_bankruptcy_beyond_the_fund_costs_a_winner_only_the_gain_that_nothing_backs` shows its bound.
