# An agent can move its owner's margin to itself

**Found by** the independent review of the journal's known faults (J38).

**How it showed.** An agent buys for its owner at the edge of the price band, from an account of its own.

**Cause.** An agent may place any order that its owner could.

**Fix.** Not fixed. The band bounds the loss on each trade, and the owner can revoke the agent or let it expire.

**Cost.** None.

**What failed on the way.** No rule can prevent it. Refusing fills between an agent's key and its owner is avoided with a second key, and the venue then sees a bad trade with a stranger.

**Test.** It is a [known limit](../../../docs/guarantees.md#money), and `an_agent_can_lose_only_locked_margin_and_at_most_the_band_on_each_trade` shows its bound.

**An independent check of this argument.** It holds while the agent is approved, as the venue cannot tell an accomplice from a stranger. It leaves out two things. The band bounds one trade and not their number, so all locked margin can go. And revocation did not end the loss: an [expired agent's groups](revoking-an-expired-agent-cancels-nothing.md) stayed, and so did [orders outside groups](revoked-agent-leaves-its-plain-orders.md). Both are fixed. `an_agent_cannot_pass_margin_to_an_account_of_its_own` shows what is left, and is expected to fail. An owner bounds it by giving the agent a sub-account.
