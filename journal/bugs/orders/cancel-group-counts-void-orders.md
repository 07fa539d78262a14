# Cancelling a group counted void orders

**Found by** an independent test of commands that halt the venue.

**How it showed.** Of 30 orders, `cancel_all` counted 30 and `cancel_group` another 20.

**Cause.** A group's count falls only when an order is removed.

**Fix.** From version 5 the result leaves out void members.

**Cost.** While the account has void orders, `cancel_group` reads each member that it cancels.

**Test.** `cancelling_a_group_counts_no_void_order`.
