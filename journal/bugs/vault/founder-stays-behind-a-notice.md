# A founder stayed in charge behind a notice

**Found by** an independent test of [the fix for changes of role](change-of-a-role-is-unsafe-for-a-week.md), before its release. The founder made itself operator and guardian, gave notice of appointing the true ones, and handed out a file that named only those. Every check passed, and it took all deposits a week later.

**Cause.** A notice excused any present holder of a role. But its giver can cancel or renew it, so it shows nothing unless the giver is trusted.

**Fix.** Only operators whom the file names may hold that power, so a change of them needs `outgoing_operators`. Their notice then vouches for a change of guardian, since they could take the reserve anyway.
Signers open no vault until everyone in the file has their role, and `deposit` warns of each change that is still to come.

**Test.** `deposits_and_cancellations_go_on_while_every_role_is_replaced` and `a_vault_does_not_open_behind_a_notice`.
