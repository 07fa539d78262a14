# Rust signed an order again, and it ran after its cancel

**Found by** an independent test of the clients, and an independent check of the record under faults.

**How it showed.** After a step of the venue's clock, or a pause of the client while it connected, `place` and `cancel_all` both said done, and the bid stayed open.

**Cause.** The order's 3 s had passed and the cancel's 20 s had not, so the client signed the order again, with a random id. A greeting's stamp was taken for the present, however long it had waited.

**Fix.** A call is signed once. A reading of the clock that took over a second is made again.

**Cost.** After a step of the ledger's clock, the commands that are under way are refused as `deadline_passed`.

**Tests.** `an_order_that_a_step_of_the_clock_made_late_is_not_signed_again_behind_its_cancel` and `a_greeting_that_waited_is_not_taken_for_the_present`.
