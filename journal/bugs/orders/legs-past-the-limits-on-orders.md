# Legs passed the limits on open orders, and then took every stop-loss with them

**Found by** reading the rules for order options. It was never released.

**How it showed.** Each market entry with a bracket left two held orders, with no check of the account's limit, the venue's limit or the deposit.
Buying that way and selling with plain orders piled them up. At twice the deposit, the venue voided all the account's orders, and the position had no stop.

**Cause.** Room was checked only for an order that can rest or is held, and a leg is never refused.

**Fix.** An entry needs room and a deposit for its legs, and for those of the account's other entries in that round. Resting entries reserve none, so their legs can still take an account to three times its limit.

**Test.** `an_entry_that_cannot_rest_still_needs_room_for_its_legs`.

**Second fix.** From version 5 each open entry's legs count toward its account's limit and deposit. A partly filled entry counts them twice, since a cancelled leg comes back with the next fill. [So does the venue's limit](reserved-legs-pass-the-venues-limit.md). The test is `resting_entries_need_a_deposit_for_their_legs`.
