# A keeper waited on a dead ledger through a breach

Found by an independent test of a trading firm's work.

**How it showed.** A ledger stopped between the keeper's read and its top-up. Nothing was added for 12 s, and the position was closed out while another asset was free and approved.

**Cause.** One loop awaited each read and command in turn.

**Fix.** Renewals have a loop of their own. Top-ups stay in flight while the margin is checked, and one that no ledger shows within 3 s stops counting. A ledger with a stale link is not read, and a silent one gets half a second once another can pay.

**Cost.** A late top-up can add to one from another asset. See [the decision](../../keeper-top-ups.md).

**Test.** `a_keeper_turns_to_another_asset_while_a_top_up_is_unanswered` and `a_keeper_tops_up_from_a_later_ledger_while_the_first_is_dead`.
