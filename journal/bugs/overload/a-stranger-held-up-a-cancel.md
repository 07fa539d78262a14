# A stranger could hold up an account's cancels, and take its stale quotes

**Found by** the audit's random histories of firms, in which strangers sign some commands. It was never released.

**How it showed.** An order ran behind a later one of another account. A maker that sent a dead-man's switch and then a cancel lost the quote to a taker later in that block,
if anyone had first sent a trade in the maker's name. A switch or a `prefer` in its name, between two of its trades, did the same.

**Cause.** Commands were queued by the account that they name, and the signer was checked only at each one's turn. A command of another kind waits a round behind a trade, with all that follow it.

**Fix.** If an account has several commands and one is not a trade, strangers' are refused before the first round. An agent that the block approves or removes counts from that command on.

**Cost.** One more pass over the block's queue, which was not timed.

**Test.** `a_stranger_that_names_an_account_holds_up_none_of_its_commands`.

**Second fix.** That pass believed approvals and revocations that were then refused. From version 5 it refuses only signers that nothing in the block could authorise. Any other is refused at its turn, without waiting a round. The tests are `a_key_whose_approval_is_refused_holds_up_no_cancel` and `a_revocation_that_is_refused_stops_no_agent`.
