# Recovering a gate on an open ledger

## The problem

A restored ledger stayed closed until its gate had recovered. Three bugs needed the two to come apart:

- [Two signers were down](bugs/restores/two-signers-down-keep-a-ledger-closed.md), so no slot could be spent, while every lien on the ledger aged.
- [A vault had not opened](bugs/restores/restore-opens-an-unsound-vault.md). Its signers must report nothing, for five days or for ever.
- [The backup had no gate](bugs/restores/backup-without-a-gate-reopens-unrecovered.md), and the operators set it only after the reopening.

## Options

These were compared by reasoning, and only the last was built.

| Option | Why not |
| --- | --- |
| Record gates in the deployment file | Operators with an old file skip the check, as they can for a forgotten ledger |
| Refuse a new gate on a restored ledger unless `--cursor` says that its log is new | It helps only the third case, whose remedy would be another restore |
| Drop a gate that has taken no report, at the restore | A backup from just after the gate was set would skip its recovery |
| Close the whole ledger while a gate reads | Anyone could stop every top-up, by sending dust to a vault before it opens |
| A new operation that defers the recovery | Every client would have to decode it, and it needs new state |
| **The reopening can abandon the gate, and the phases go on as before** | Chosen |

## The rules

The ledger's own number in `abandoned` stands for its gate, so no format changes. The gate [must have read its log](bugs/restores/revived-units-move-on-an-open-ledger.md) by then, or have no units to revive. On an open ledger:

- Nothing is redeemed until the gate has recovered, so no payment can share a slot with a lost one.
- An asset that the gate has credited cannot move during `reading`, since the log has each deposit before the payment of its units.
- A lien pays a debt only at a repair, because only a statement can tell the venue. Until then the reserve is short, and the debtor's family cannot move that asset.
- A closed ledger settles at once when it has too many debts. An open one refuses reports until a repair instead.

Only the two ways in ask for the version, since version 6 never has a debt, or a gate that is not open, on an open ledger:

- A gate exists only from version 6, under which every restore closes the ledger. A backup from before then has no gate, and one that is set on an open ledger starts open.
- The reopening waits for the gate, which opens as that block begins, before any command.
- Debts arise only during the recovery, and no link is repaired until that ends. A gate that is set on a closed ledger needs a frozen link. So the reopening follows a repair or abandons the link, and each of those settles every debt.

**The risk that the operators take** is a lost payment that runs during `spending`, after its units have moved. There is none unless the restore [accepted debts](paying-only-what-is-copied.md), or was an override that lost blocks.
