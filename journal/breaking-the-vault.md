# Trying to break the vault

A check of [the vault](the-vault.md) by someone who had not written it. It ran on anvil with the published contracts, first with real processes and then as stories. The float's target was 500, unless a story's was 100.

## What held

The manual's commands ran as written, from a deposit through a lock, a crash and a seizure to withdrawals. Signers, the carrier and replicas were killed on the way.
The collateral ledger was then restored from a backup that lacked deposits, paid withdrawals, a transfer, the seizure, and one withdrawal that had been signed and not sent. A signer lost its `.checked` file during the recovery.

| After the repair and one more withdrawal | Units |
| --- | --- |
| Sent to the vault, less paid from it, by the wallets' balances | 12,960.123457 − 8,776.5 = 4,183.623457 |
| The reserve and the float | 3,610.123457 + 573.5 = 4,183.623457 |
| Three statements' free units, the lien, the pool, and parked deposits | 4,065.623456 + 38.964601 + 61.035399 + 18.000001 = 4,183.623457 |

`audit` and `backing --vault` were clean.

| Also tried | Result |
| --- | --- |
| Memos of zeros, of ones, and of 33 bytes | Parked |
| 800 transfers in a burst, half of them zero or dust, with a signer killed | Credited once |
| Legacy, access-list and EIP-7702 transactions, one with absurd authorization fields | Credited |
| Payees that are the token, the reserve, the float, or no address | Refunded |
| Two carriers racing over twelve payments | Each paid once |
| A deposit of 2 × 10¹² units | Split and parked |
| Fourteen edits of `vault.toml`, and odd amounts | Refused clearly, but for two edits that cannot misdirect a deposit |
| A restore that loses a change of signer, which then runs late | Balanced, and now a story |

## What broke

| Find | Cause | Fix |
| --- | --- | --- |
| Thieves with four keys could take more than the float. They deposit X, withdraw it, and never report that payment. The guardian then allowed a second refill of X | It counted the payment as waiting until the gate heard of it | It subtracts what the vault has already lost, and accepts nothing new while the gate is over 128 blocks behind, since unreported deposits would hide that loss |
| A stranger could stop a large withdrawal for good, and raise the alarm for stolen keys. Sending 700 to the float got each refill cancelled, and the 700 could be withdrawn again. A refunded withdrawal did the same by accident | The guardian judged a refill by the present need, and signers by the need when they asked | It goes by the greatest need since the last refill ended. Tokens that are sent to the float are parked, since their timing could still beat that |
| After 1.9 × 10¹³ units were sent to the vault, its reserve was short for good, although `gate show` said 0. Some tokens have that much for a few thousand dollars | `held` stops at 2⁶⁴ − 1 millionths, and parked deposits do not | That amount means "at least", in the gate and in the audit |
| The random story failed on anvil under load, four times in four | Anvil loses a block if it is taken back while it mines | The tests wait for its pool to empty. It then passed four times in four |

The first fix of the guardian had a hole. A request that is collected and repeated at once keeps its id, so the old need would have stood for ever. Verdicts now go by id and time.

## What is left

**Small withdrawals can keep a large one waiting.** With 2,073 in the float, one of 4,000 was unpaid after three refills, while 800 a day passed it. A refill leaves only the target to spare, and the gate lets anything that fits go first.

| Option | Why not |
| --- | --- |
| Refill by all that is queued, whatever the float has | The guardian would have to allow twice the waiting withdrawals, so thieves could double a stake |
| Signers report less as `payable` while a refill waits | They see only totals, so any large withdrawal would stop all small ones for up to two days |
| The gate stops letting others pass a redemption that has waited through a refill | This looks right, but needs new state in the rules and in the audit, and was not built |

- A guardian that restarts forgets the greatest need, and may cancel one refill. A gift to the float can do the same, at its sender's cost.
- Thieves can still hide a payment behind others' deposits in the last 128 blocks, and gain at most those.
- A guardian now reads the vault's balances in every round, and not only while a refill waits.
- A payment that was signed for an old float ran after `new-float`, and was refunded too. Only a transaction of the old float could prevent that.
- Not tried: several tokens in one vault, `--accept` and `--standby` on real processes, tokens with hooks, blob transactions, and any reorg beyond the stories'.
