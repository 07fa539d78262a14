# A flood under fresh keys delays a batch of cancels on the same connection

**Found by** reading, in the review of the worst activity.

**How it showed.** A command of several steps waits for one command of each key that is ahead of it on its connection. Many connections likewise get many turns.

**Cause.** Turns go by connection and by key, and both cost nothing.

**Fix.** None. A gateway shares its connection's room between its clients, and a command of one step goes ahead.

**Cost.** None.

**What failed on the way.** Three rules were worked through, and none was built. Serving short commands first lets a flood of short ones starve every batch. Turns by address would put all clients of a gateway or a proxy in one. Preferring funded keys only sets the price of a turn at the least lock, which its owner gets back.

**Test.** `fresh_keys_on_its_connection_do_not_hold_up_a_batch_of_cancels`, in the replica crate, is expected to fail.
