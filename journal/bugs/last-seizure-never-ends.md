# A last seizure goes on in ever smaller parts (open)

**Found by** the simulator: seed 35109.

**How it showed.** An account had a position in a halted market, and a lapsing lien. Its seizures shrank by a factor of 0.7 each, to $0.000002, and then repeated:
71,900 in 200 blocks. The collateral ledger's slow followers never caught up.

**Cause.** By reading: the margin that is lacking counts the credit of an excused claim, which the seizure itself takes away. Once the parts are dust, rounding keeps the lack above zero.

**Fix.** None yet. The plan could allow for the credit that it removes, and take at least a cent. The audit's bound on a seizure must follow.

**Cost.** None.

**What failed on the way.** Nothing was tried.

**Test.** `seed_35109_is_not_swamped_by_last_seizures_of_dust` is expected to fail. A change of timing can upset it.
