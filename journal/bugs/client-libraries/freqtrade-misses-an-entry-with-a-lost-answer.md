# Freqtrade never counted an entry whose answer was lost

**How it showed.** The position had no trade and so no stop, and the bot entered again.

**Cause.** Freqtrade makes a trade only from the answer to its order.

**Fix.** The bot saves each entry, with a client id, in Freqtrade's database before it sends it. While one is saved it sends no other, and looks that id up at the start of each round. An order that ran goes through Freqtrade's own `execute_entry` again, as the exchange's answer.

**Cost.** Three small database writes for each entry. After a crash in an entry that never ran, the bot enters nothing for 60 s, which is the longest deadline. The look-up uses the history, which is the gateway's word.

**Test.** `test_an_entry_whose_answer_is_lost_is_counted`, with a timeout and with a crash, and `test_an_entry_that_timed_out_and_never_ran_is_made_again`.
