# Where the pages contradicted each other

An independent reading of 0.3.0 found 29 contradictions: 20 about the core (C), and 9 about clients and operators (E).

**Ran** means one run on real processes, with three ledgers of five replicas and one reporter. The seizure window was 16 s, except in C12 (40 s) and C20 (the default).
**Read** means that only pages and the journal were compared. C4 has since been [fixed](bugs/orders/agent-cancels-a-relatives-order.md). C2, C11 and C12 are [known issues](../docs/known-issues.md), each after a failed attempt.

| | Question | How | Verdict | Change |
| --- | --- | --- | --- | --- |
| C1 | Does an expired claim show credit after a power cut? | Ran | No. It showed 0 for 12 s, with no relay or reporter. Deleting the `clock` files and witnesses stood in for a reboot | Already corrected |
| C2 | Does a position outlive its collateral? | Ran | **Yes, a bug.** A halted long of $80,000 kept $8,000, and 11,964 SALT went home. After a fall of 20%, the winner got $8,000 of $16,000 | New known issue |
| C3 | Does a change of leader cancel orders? | Ran in part | One change on each ledger cancelled none. Two sick leaders in a row were not staged | Already a known issue |
| C4 | Can a sub-account's agent cancel a relative's order? | Ran | **Yes, a bug.** Its bid for 0.001 cancelled the parent's ask for 0.1, as `self_trade` | New known issue |
| C5 | Do replaced quotes leave a gap, and keep time priority? | Ran in part | All 300 takers filled across 315 replacements. That new quotes rest first was read in the venue's README | guarantees.md, orders.md |
| C6 | Does a breach seize first? | Ran in part | Two first breaches did. That a small later debt may wait 1 s was read in the venue's README | margin.md |
| C7 | Is a report every 10 s enough? | Ran | No. A lock 3.5 s after a report backed no order until the next | Already corrected |
| C8 | Where do accounts close that go bankrupt within 0.1%? | Ran | Each at its own bankruptcy price, 89,045 and 88,995, in one block. Both pages are true | None |
| C9 | Can a trader crowd out a quiet one? | Read | Floods under [many keys](bugs/overload/flood-under-many-keys-delays-a-lock.md) and of [revocations](bugs/overload/stranger-fills-the-room-for-revocations.md) are fixed. Idle locks can still fill a cap | Already a known issue |
| C10 | Does a debt in doubt have only half a window? | Read | P4 no longer says so. Two outages can still share a window | Already a known issue |
| C11 | Does an absurd price buy anything? | Ran | **Yes, a bug.** With BTC reported at 100 for 100,000, a lapse sold all 400 FERRO, worth $40,000. The fee of $1,000 did not come back with the price | New known issue; collateral.md |
| C12 | Is a trader safe if its ledger is back within the grace? | Ran | **No, a bug.** Every ledger stopped for longer than the lien had left. Its link was back after 8.7 s of 20, and the position was closed, though the claim was `backing` again | New known issue |
| C13 | Does a shared fault move the leader? | Ran in part | Stopping all five for 2 s did not, and stopping the leader for 0.7 s did. Lost packets and quotas were not staged | ARCHITECTURE.md |
| C14 | Is a cancel ever shed for waiting? | Read | At its deadline. The bound of 16 MiB is on room, not on waiting | limits.md |
| C15 | Is an order answered within 1 s? | Read | That is its wait at the leader. A starved gateway takes longer | Already a known issue |
| C16 | Do order options combine freely? | Ran | All four do. A reduce-only stop or trail in a group is `invalid`, as is a reduce-only order with a bracket | orders.md |
| C17 | Does the rest of an entry end with its position? | Ran | Behind 16 newer orders, a bracket's did and a plain stop's did not, as orders.md says | None |
| C18 | Does 175,000 orders/s hold? | Read | It held in one run of an earlier commit | README.md |
| C19 | Can over a quarter of a pool leave in an hour? | Ran | Yes, up to $10,000. Of 12,000, 9,000 left, and the limit then allowed 1,000 more | guarantees.md, whose promise already said so |
| C20 | Does a write-down take collateral? | Ran | It left the claim alone, and took $2,428 of $8,000 that was seized for a loss which reversed. Both pages are true | guarantees.md |
| E1 | Do programs of 0.2.0 keep working? | Ran in part | Its command line placed, cancelled and released. The changelog's exceptions were only read | runbook.md |
| E2 | Do commands stay in order? | Read | Not one that is shed and resent | clients.md |
| E3 | Is an amendment harmless twice? | Ran in part | Repeating one after a fill added nothing. That its refusal is unchecked was only read | clients.md |
| E4 | Does a history delete anything by default? | Ran | Yes. The oldest of 1,500 unfilled orders gave `no_such_order` | gateway.md corrected |
| E5 | Does a silent subscriber's connection end? | Ran | After 60 s, except with version 2 at a replica | stream.md |
| E6 | Does retiring a ledger charge 1%? | Ran | It charged $1,000 on $100,000, and nothing when the link was dark | runbook.md |
| E7 | Do 10,000 TLS readers connect in 22 s or 8? | Read | [About 8 s](gateways-for-a-crowd.md), since the TLS library changed | gateway.md corrected |
| E8 | Is a large account's preview whole? | Ran | Yes. It listed 1,501 orders | upgrading.md |
| E9 | Does the audit check every promise? | Read | Only P1 to P6, with [exceptions](../docs/audit.md#what-it-does-not-check) | drills.md. The help of `audit` and `drill`, and so reference.md, still say "every promise" |
