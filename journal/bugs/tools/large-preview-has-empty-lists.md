# A large account's preview had empty lists

**Found by.** The project's own journal, which listed it as a known fault.

**How it showed.** The preview of an account with more than 1,000 orders, claims and seizures showed none of them, and did not say so.

**Cause.** A preview runs between blocks, so its work is limited.

**Fix.** Its orders are read over many turns, like those of any large account, and the few that the action changed are replaced. The answer
has the same form as before.

**Cost.** Such a preview takes as long as a read of the account, and is twice as large.

**What failed on the way.** A field to say that the lists were left out would have broken programs on the binary stream.

**Test.** `a_large_accounts_preview_is_read_slowly_and_shows_it_whole`.
