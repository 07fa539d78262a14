# `fills` and `statement` hung if the gateway fell silent in mid-answer

**Found by:** two independent checks, with the script `clients/history-commands-hang`.

**How it showed:** Both were still waiting after 120 s.

**Cause:** The HTTP client limited only the wait for the head of an answer.

**Fix:** Each read, and resolving the name, has a limit too.

**Cost:** None.

**What failed on the way:** Nothing.

**Test:** `a_gateway_that_falls_silent_in_mid_answer_is_given_up`.
