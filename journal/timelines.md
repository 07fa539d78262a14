# Each order and payment names its timeline

**The problem.** A restore loses results. Four tests on real processes had a refused payment run afterwards, or a paid one called refused. Each rested on a clock: the ledger outwaited old deadlines for 60 s by its own,
and a client named a term only if the ledger's clock looked ahead of its own. That name had four bytes, and a real restore's term needs seven.

**The decision.** Every command that could do harm names the blocks since the last restore, always. A ledger with another timeline answers `outcome_forgotten`. [Signing](../docs/signing.md#naming-the-timeline) has the forms.

| Option | Why not, or how far |
| --- | --- |
| Refuse the name `ffffffff` | A client with a slow clock writes it in every new command too |
| Put the operators' time in `Reopen` | Top-ups run before the reopening, and it still rests on a clock |
| Answer `outcome_forgotten` to all in the first 60 s | It does not stop a refused command from running, and makes every new one unknown |
| The saved form, with the restore's stamp | It needs no new rule, so payments use it under version 6. Two restores can share a stamp, and a trade has no room for it beside its count |
| List each restore's term in the query `ledger` | That changes an answer which 0.5.0 must decode, and the answer is long at a venue with many ledgers |
| **Any term of the timeline** | Chosen for version 7. The ledger keeps the timeline's first term, and every signed read carries a term. An even name tells it from a stamp's odd one, so version 6 takes it for another restore's |

Two timelines are confused only if their terms agree in the low 31 bits. Each election widens that by one. If both restores come from a backup whose term is ahead of their wall clocks, terms are drawn from a million, and the chance is one in that many for each election.

**Costs.**

- One small signed read before a client's first order or payment, and under version 6 one of the ledger in each new term. A client that trades renews it every 25 s, in the background. A payment waits for it after a pause of 2 s, and in Rust on a new connection, for at most 0.5 s.
- A client whose reading is older than a restore gets one unknown outcome. A restored ledger is closed for longer than a reading is kept, so that happens only while it is closed, or while reads fail.
- Clients used to take a rise of under 1,000 terms for elections, and keep the names of later listings. Two restores can be that close, so any new term now has them read again: 60 kB for 500 markets.
- Version 7 stores eight more bytes.

**A wrong guess.** Python and TypeScript at first deleted their reading after any late command. An independent test then had 60 of 60 orders fail while reads took 9 s, since each expiry deleted it again. They now keep it as an old one.

**What remains.** Under version 6, an order on a ledger that was restored before names nothing, and another gets `deadline_passed` after a restore. A payment there names a stamp, and an independent test had the fourth and fifth restores of one backup share one, on slow clocks. A client that names nothing has only the 60 s.
