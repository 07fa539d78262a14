# A repayment left out the last accounts

**Found by.** An independent test of losses that span blocks.

**How it showed.** Two winners each gave $37,919. The older account got back about $24,000, and the newer about $17,000.

**Cause.** A repayment that spanned blocks ended as soon as the fund's value fell, and the next began again at the first account.

**Fix.** From version 5 a repayment that has begun is finished, as if it had taken one block. A write-down waits for it, and so do payouts if it will leave a deficit.
Suspending it until the fund recovers would leave the shares unequal for as long as the fund did not.

**Cost.** A fall during a repayment leaves a deficit, as a fall just after one does.

**Test.** The venue's `false_losses.rs`, and the audit's `losses.rs`.
