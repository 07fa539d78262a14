# One flipped bit hid receipts, orders and candles

**Found by:** the independent checks of known faults and of the history, scripts `known/j8-lien-head-damage` and
`history/damage-hides-candles-and-orders`.

**How it showed:** A lien had no receipts, an hour had no candle and a filled order was a 404, each with no error.

**Cause:** A checksum is read only if its row is found. A row with a damaged key passed for an absent one, and so did rows lost from the end of a
table.

**Fix:** In tables that are searched by key, each row names the next key, so absence is proven by a sound row. For numbered tables, one sealed row
says how far each reaches. This is format 3.

**Cost:** A new key writes two rows. The first start converts the file, reading every entry once, and refuses a file that is already damaged.

**What failed on the way:** Counting rows at the start finds neither a flipped key nor damage that comes later.

**Test:** `no_flipped_bit_and_no_lost_row_hides_a_receipt_an_order_a_candle_a_mark_or_a_fee` and
`a_history_of_format_2_keeps_its_orders_candles_and_receipts_and_gains_the_funds_fees` in `history`.
