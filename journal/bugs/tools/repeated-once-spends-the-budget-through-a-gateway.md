# A gateway that repeated old answers made each `--once` top up again

Found by an independent test of the clients.

**How it showed.** A relay stopped, and the gateway went on calling its link fresh and listing no locks in flight. Six runs made six top-ups.

**Cause.** Both answers were unproven, and a new process has no count of its own.

**Fix.** A link is used only if its proven lag is short. A gap between lien and claim counts as arriving until the venue is proven to have applied all that the lien's ledger had sent. Counting every gap so was rejected: a release whose drop is held up would then keep the keeper idle.

**Cost.** One more proof in each look at a short account, and up to 3 s and a second read while a release is in flight, only through a gateway. A gateway can still show a new process proofs from before its last top-up, for `--proof-age-max`.

**Test.** `a_gateway_that_hides_the_locks_in_flight_makes_no_run_top_up_again` and `a_keeper_uses_no_link_that_only_its_gateway_calls_fresh`.
