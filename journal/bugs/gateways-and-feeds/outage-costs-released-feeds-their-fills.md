# After an outage, released clients' feeds lost fills

**Found by:** an independent tester of this round's fixes, with `outage-costs-released-feeds-their-fills`.

**How it showed:** Ten feeds of the released Python client got snapshots after a stall of 7 s, and most lost their fill.

**Cause:** A silence ends a topic's readers, and the topic went with the last of them. A client without marks then resumed from an update
that was too old for a replay.

**Fix:** A topic that was open before a silence is kept until 5 s after it.

**Cost:** The topic's memory and subscription, for that long.

**What failed on the way:** Nothing.

**Test:** `a_topic_whose_readers_a_silence_ended_is_kept_until_they_can_return`.
