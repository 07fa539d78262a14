# The audit saw a crossed book where void orders had left it

**Found by.** The independent attempt to break the money fixes, script `audit-sees-a-crossed-book-of-void-orders`. No release had it.

**How it showed.** 3,000 bids were cancelled, and an ask then rightly rested at their price. The audit reported a crossed book.

**Cause.** A regression of [the fix for void orders](../orders/void-orders-block-takers.md), which can now leave the book before their events. The audit allowed for that only at a fill.

**Fix.** Both checks look for the first order that is not void.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `void_orders_that_have_left_the_book_neither_cross_it_nor_come_first`.
