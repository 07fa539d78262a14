# A retired ledger's link stayed stuck for good

**Found by** CI, where eleven tests of an aged cluster waited in vain for it to be healthy. The same commit had passed before.

**Cause.** In version 4 each end of a link names its version in a message, and the venue repeats its own once it has heard the peer's. If a ledger was
retired and switched off before it had acknowledged that, the message stayed in the venue's lane. `status` counted it as something left to deliver, and
after ten seconds as stuck. A ledger that was added and never started had the same fault. The tests' first check of health came within those ten seconds, so only later ones failed.

**Fix.** A lane to a retired ledger that holds only such messages is shown as delivered. Any other message still counts.
`a_retired_ledger_that_never_heard_the_venues_version_leaves_nothing_waiting` tests both.

**Not chosen.** Making the tests' script wait for empty lanes would have hidden a fault that operators can meet.
