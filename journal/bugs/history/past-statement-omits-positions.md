# A past period's statement had no positions and no accrued funding

**How it showed:** A position was charged funding four times in a period. Its statement showed neither, and the charges came in the next period, at the next fill.

**Cause:** Positions were valued only by asking the venue, which knows only the present. The history stored no marks.

**Fix:** The history stores every move of a mark, with a full set once a minute, and summaries keep them. Positions at a time are the sum of the fills
before it, or the present positions less the fills since, whichever is shorter and crosses no gap. Unpaid funding is the market's charges since the
account's cash last moved there. A figure that cannot be told is left empty, and the balance is `balance_unknown`.

**Options that lost:** A daily snapshot of every position serves only whole days, and is 2.4 million rows each. A line for each charge would change what
`total` means, and be counted again when the funding reaches the cash. A new format of the file would keep a gateway from going back to 0.2.0, so the
marks are a table that 0.2.0 ignores, with a cursor that shows which blocks it missed.

**Test:** `valuations.rs` in `history`, and `a_past_range_opens_and_closes_with_the_balances_that_the_venue_gave_at_the_time` in `tidewater`.
