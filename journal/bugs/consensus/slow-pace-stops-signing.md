# With a slow pace, a follower whose clock was ahead never signed

**Found by** an independent test of replicas and their clocks.

**How it showed.** With a `pace` of 4 s, two followers' clocks an hour ahead and a third follower down, blocks committed and no certificate was made.

**Cause.** A follower asked its peers once for each stamp that it doubted, and forgot their answers after 3 s. So it had none whenever the next block came.

**Fix.** It goes on asking for two paces.

**Test.** `followers_whose_clocks_are_ahead_sign_at_a_slow_pace`.
