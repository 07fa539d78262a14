# Restaging an account escaped a block's bound

**Found by.** The independent review of the journal, by reading.

**How it showed.** Ageing one account with 12,800 expiries took 200 steps of an allowance of 100, and one with a million would take 15,000.
The first block after a restart valued every account.

**Cause.** An account's claims were added up one expiry at a time. The watch, which says whom a price could have hurt, is not stored.

**Fix.** The sums are also kept for spans of 64, 4,096 and more heights, so restaging reads a few hundred at most. A replica fills the watch
when it has loaded a state, before it runs a block.

**Cost.** A change to a claim of a large account updates five sums. Loading takes as much longer as the first block is shorter.

**What failed on the way.** Splitting the restaging over blocks would have judged the account with lapsed claims that still gave credit. The
watch is not filled while decoding, which must refuse a malformed state without a panic.

**Test.** `one_accounts_restaging_stays_within_the_allowance_however_many_expiries_it_has`,
`restaging_an_account_with_many_unconfirmed_seizures_takes_few_steps_too`, `the_first_block_after_a_load_need_not_value_every_account`.
