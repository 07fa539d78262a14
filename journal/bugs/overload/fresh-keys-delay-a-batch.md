# A flood under fresh keys delays a batch of cancels

**Found by** reading, in the review of the worst activity.

**How it showed.** A command of several steps waited for one command of each key that was ahead of it on its connection, however long those were. Many connections likewise got many turns.

**Cause.** Turns go by connection and by key, and both cost nothing. A sender paid for a long command afterwards, which one that is thrown away never does.

**Fix.** Senders that have had no turn are served in the order in which equal shares would finish their commands, as in weighted fair queueing. A batch now waits for
about as many steps of each other sender as it has itself, where it waited for up to 100.

At the venue, shares then went to [accounts, weighted by credit](../../shedding-orders.md), so fresh keys delay no account, however short their commands. A collateral ledger still shares by connection and key.

**Cost.** Under overload, a long batch from a sender with nothing else waiting goes behind shorter ones until it has waited for its share.

**What failed on the way.** Making a new sender pay for its batch in advance was built. The flood's keys all finished paying in the same round, and 84 of 500 still went first.
Turns by address would put all clients of a gateway or a proxy in one. Preferring funded keys only sets the price of a turn at the least lock, which its owner gets back.

**Test.** `fresh_keys_on_its_connection_do_not_hold_up_a_batch_of_cancels` and `nor_do_fresh_keys_on_a_connection_each`, in the replica crate. Also `fresh_keys_whose_batches_are_as_short_do_not_hold_up_an_account`.
