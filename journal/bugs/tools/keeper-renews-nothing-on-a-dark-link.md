# A keeper renewed nothing on a dark link

Found by an independent test of a trading firm's work.

**How it showed.** A keeper that reached only a gateway left a due lien alone, though both ledgers ran. `extend --all`, `release --all`, `sub-account move` and `sweep` needed the same read.

**Cause.** A proof needs a linked ledger's recent word that the keys are in force.

**Fix.** These go by the signed state when that word is missing. Taking the gateway's word instead would let it keep liens alive at a venue that is dead. `collateral` shows the signed state too, but marks each such ledger and exits with 1. `account` still refuses, since nothing on a dark link can show that keys were not retired.

**Cost.** Up to 3 s for the read that fails first. A gateway with three retired keys can cause needless renewals, and the keeper warns `unproven` meanwhile.

**Test.** `on_a_dark_link_liens_are_renewed` and `on_a_dark_link_collateral_is_shown`.
