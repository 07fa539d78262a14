# A keeper never posted a breach from while it was cut off

Found by an independent test of the clients.

**How it showed.** Its gateway was down for 20 s, and the account was liquidated. Only `venue_silent` was posted.

**Cause.** A feed that cannot resume starts from a snapshot, which holds no events.

**Fix.** The keeper reads the venue's records of the gap, beside the live feed. If it cannot read them all, it posts `events_missed`.

**Cost.** Up to 64 MiB for each account and gap, only with a webhook. At the full load that covers a few seconds, so a longer gap gives `events_missed`.

**Test.** `a_breach_from_while_the_gateway_was_down_reaches_the_webhook`.
