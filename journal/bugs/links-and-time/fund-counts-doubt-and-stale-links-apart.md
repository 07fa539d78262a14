# The fund counted stale links and prices in doubt apart

**Found by.** The independent check of special states that meet, script `money2/payout-on-two-doubtful-assets`, and
script `money/dark-ledger-stops-all-payouts`.

**How it showed.** A debt that needed both faults to go bad was paid out in full. A dark pool without a price was lost
twice, which stopped every payout.

**Cause.** Each loss was worked out from the whole, as if the other did not exist.

**Fix.** There is one worst value: stale links are lost, and the other prices take their worse values. A draw also
leaves what awaits a write-off.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `a_payout_waits_while_a_debt_rests_on_a_stale_link_and_a_collapsed_price_together`,
`a_dark_pool_without_a_price_is_lost_only_once`.
