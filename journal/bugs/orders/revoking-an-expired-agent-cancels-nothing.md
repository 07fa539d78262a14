# Revoking an expired agent cancelled nothing

**Found by** an independent test of commands that halt the venue.

**How it showed.** The revocation was accepted, and the agent's bid then filled.

**Cause.** Groups were cancelled only for an agent that was still approved, and forgot the others.

**Fix.** From version 5 every revocation cancels the groups that name the key. A group remembers 64 agents, and then forgets the oldest that is not approved.

**Cost.** Up to 1 KiB more for a group.

**Test.** `revoking_an_agent_that_has_expired_cancels_its_groups`.
