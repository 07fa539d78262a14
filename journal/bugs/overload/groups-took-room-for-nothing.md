# Groups and chosen leverages took room for nothing

**Found by** reading the rules for order options. It was never released.

**How it showed.** An account worth a cent could keep 32 groups, each with a switch a year ahead. Their alarms are outside the tables, so every cut stores them all:
$1,000 would buy 3.2 million, or 45 MB in each cut. A chosen leverage needed a deposit, but stayed when that was released.

**Cause.** Groups had no deposit, and only orders and agents were taken from an account that had lost its own.

**Fix.** A new group needs the same $0.15. An account with no position or order keeps only the groups and leverages for which it has half of that.

**Test.** `groups_need_a_deposit_and_do_not_outlast_it`, `chosen_margins_do_not_outlast_their_deposit`.
