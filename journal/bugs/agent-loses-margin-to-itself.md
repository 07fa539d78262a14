# An agent can move its owner's margin to itself

**Found by** the independent review of the journal's known faults (J38).

**How it showed.** An agent buys for its owner at the edge of the price band, from an account of its own.

**Cause.** An agent may place any order that its owner could.

**Fix.** Not fixed. The band bounds the loss on each trade, and the owner can revoke the agent or let it expire.

**Cost.** None.

**What failed on the way.** No rule can prevent it. Refusing fills between an agent's key and its owner is avoided with a second key, and the venue then sees a bad trade with a stranger.

**Test.** It is a [known limit](../../docs/guarantees.md#money), and `an_agent_can_lose_only_locked_margin_and_at_most_the_band_on_each_trade` shows its bound.
