# A keeper could not be revoked on a dark link

Found by an independent test of a trading firm's work.

**How it showed.** For an owner who reached only a gateway, `keeper revoke` failed as `unproven`, and the keeper's key then locked its whole budget.

**Cause.** It sent nothing until a proven read listed the approval, though no proof covers approvals.

**Fix.** A named asset is revoked with no read. With no name, so is every known asset of each ledger that answers.

**Cost.** One refused command for each asset that has no keeper.

**Test.** `on_a_dark_link_a_keeper_is_revoked_and_an_exit_is_placed`.
