# A resumed feed of an unknown market stayed silent

**Found by:** a lead of the independent check of the clients, reproduced on a real gateway.

**How it showed:** `subscribe` with `resume` and market 9 got neither an error nor a message.

**Cause:** Only a snapshot checks the market, and a resumed feed needs none.

**Fix:** A gateway asks for one when a resumed reader opens a market's topic. A replica checks the market of each feed that it
resumes.

**Cost:** One query for each such topic.

**What failed on the way:** Nothing.

**Test:** `a_bad_message_gets_an_error_and_the_socket_carries_on` and `a_resumed_feed_of_a_market_that_the_ledger_lacks_is_refused`.
