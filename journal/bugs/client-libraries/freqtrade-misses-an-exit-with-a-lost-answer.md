# Freqtrade never counted an exit whose answer was lost

Found by an independent test of the clients.

**How it showed.** The gateway was out of reach just after an exit ran. The trade stayed open with no position behind it, and its stop still rested.

**Cause.** When a position was smaller than its trade, the bot added only forced fills. Freqtrade skips its own recovery while a stop is open.

**Fix.** The bot also adds any order that closed part of the position and that no trade has.

**Cost.** Such an exit's reason is `sold_on_exchange`. An entry has no trade to be added to, so it has [its own fix](freqtrade-misses-an-entry-with-a-lost-answer.md).

**Test.** `test_an_exit_whose_answer_is_lost_closes_the_trade` and `test_a_partial_exit_whose_answer_is_lost_shrinks_the_trade`, with the real bot.
