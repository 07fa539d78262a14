# The checker let a refused release excuse a move that stayed behind

Found by a review of the tests.

**How it showed.** By reading: `moves_arrive_once` allowed one kept drop for each release that was asked at home, even if the venue refused it.

**Cause.** No event says whose a refusal is.

**Fix.** The venue answers a lien's requests in order, so the checker now looks for a way to give each drop and refusal its own request in that order.

**Cost.** A record still passes if some possible order explains it: within one block, for a command with an unknown outcome, or around `release_expired`.

**Test.** `checker/tests/test_replies.py`.
