# Readers who resumed together got feeds refused for everyone

**Found by:** the independent check of the clients, script `clients/resumed-readers-shut-out-all-feeds`.

**How it showed:** Of 4,000 readers, 725 were ended with `past_limit`, and so was an unrelated trader.

**Cause:** Each reader that was behind its topic's log had a heavy subscription of its own at the follower, until its next update.

**Fix:** A topic has one replay at a time, which extends the shared log backwards and then ends.

**Cost:** A reader that has missed more than 1 MiB of a topic gets a snapshot.

**What failed on the way:** The first test passed on the old gateway too, since its readers got an update at once. Its readers are now quiet.

**Test:** `a_crowd_that_resumes_together_shares_one_replay` and `a_replay_is_put_in_once_it_has_reached_the_log`.
