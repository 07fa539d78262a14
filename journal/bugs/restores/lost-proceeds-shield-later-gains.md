# Proceeds that had been lost shielded later gains from a write-down

**Found by.** An independent test of version 5's money rules, before their release.

**How it showed.** A last seizure raised $10,000 of margin. Its owner lost all of it in trading, and later won $10,000. A write-down took nothing from it, and $2,718 from a twin with the same trades.

**Cause.** Only cash that was withdrawn or taken back used up proceeds. Realised losses, fees and funding did not.

**Fix.** A block that changes an account's cash ends by cutting its proceeds to the greater of its cash and its balance, plus what write-downs owe it. So a loss uses up gains first, and then proceeds.
Taking each loss off the proceeds would strip a trader who wins and loses the same sum. A cut at each fill would depend on the order of markets that run side by side.
Cash alone would count the closed leg of a hedge as a loss, and the balance alone a passing price.

**Cost.** One look-up for each change of cash, and one valuation if the account has proceeds. Nothing new is stored. A loss that is won back within its block is not counted.

**Test.** `a_loss_uses_up_gains_and_then_that_margin`, in the venue's `write_downs.rs`.
