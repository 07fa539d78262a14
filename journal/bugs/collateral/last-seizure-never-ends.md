# A last seizure went on in ever smaller parts

**Found by.** The simulator: seed 35109.

**How it showed.** An account had a position in a halted market, and a lapsing lien. Its seizures shrank by a factor of 0.7 each, to $0.000002, and then repeated:
71,900 in 200 blocks. The collateral ledger's slow followers never caught up.

**Cause.** The margin that was lacking counted the credit of an excused claim, which the seizure itself took away. Once the parts were dust, rounding kept the lack
above zero. The same happened when the seizure used up the old price of a lien that replaced this one during a doubt.

**Fix.** A last seizure takes the fewest units that cover the lack and the credit that goes with them. It finds them by bisection, with the ledger's own rounding,
so nothing is lacking afterwards. The audit allows for the second kind of credit. Its bound, the search's and the checker's never counted the first.

**Cost.** None. It takes at once what the parts added up to.

**What failed on the way.** Taking no margin from a claim that still counts was dropped on paper: a halted position could then outlive its lien with nothing behind it.

**Test.** `one_last_seizure_allows_for_the_excused_credit_that_it_takes`, `one_last_seizure_allows_for_the_old_price_that_a_replacement_loses_by_it`, and the seed.
