# A repayment gave a bankrupt what its counterparty had gone without

**Found by** an independent test of money on an aged deployment of 0.5.0.

**How it showed.** FERRO dipped 45%, and a write-down took $17,321 from a long's open gain. The mark then fell to 10% under its entry. It could have paid that loss of $8,000 from its $10,000,
but the write-down made it bankrupt, so the short got $32,625 of $48,000. FERRO recovered, the fund repaid the write-down, and the long ended with $17,321. A dead feed at the write-down gave the same.

**Cause.** The sweep forgave the shortfall and left the claim to repayment with the bankrupt. [That was chosen](../../gains-when-a-loss-arises.md) for corrections, where it had been seen to matter by $2,821.

**Fix.** From version 7, the claim passes to those who take the positions, up to what the closes cost them together, and in proportion. The fund's part is cancelled.
A correction takes the shortfall off the refund, and no longer off the claim too. A repayment that has begun is finished before the next bankruptcy, or a claim could move between the paid and the unpaid.

**What else was weighed.**

- Repaying the bankrupt at once, and writing the fund's new deficit down again. Two keys could then cash a claim at everyone's cost, newcomers' included, by bankrupting one against the other.
- Passing the claim with no event. An audit that starts in the middle of a sweep could not follow it.

**Cost.** A new event, `write_down_passed`, which is in the records and in no feed. A sweep that meets a repayment is longer by what is left of that.

**Test.** `passed_claims.rs`, in the venue's tests and in the audit's.
