# A bracket's entry outlived its position

**Found by** an independent test of orders.

**How it showed.** Behind 16 newer orders, the entry stayed open after a close.

**Cause.** Only a leg's own fill cancelled the entry by its id.

**Fix.** From version 5 every close cancels the entries that its legs name, and those whose legs had yet to open.

**Cost.** A close reads each leg that it ends.

**Test.** `a_brackets_entry_ends_with_its_position_behind_any_number_of_newer_orders`, `a_brackets_entry_ends_with_a_position_that_closes_before_it_has_legs`.
