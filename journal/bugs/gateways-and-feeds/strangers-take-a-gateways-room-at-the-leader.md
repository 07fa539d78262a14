# Strangers took a gateway's room at the leader

**Found by:** an independent check of recorded requests.

**How it showed:** Keys with no account filled the room for cancels, and 29 of a quiet maker's 40 were refused.

**Cause:** Room was shared by connection and by signer, and both are free.

**Fix:** There is spare room for each signer's first cancel or close. Its account is read at once, and without one the command is shed.

**Cost:** Up to 8 MiB at a leader, and a read for each such command.

**Test:** `strangers_who_fill_the_room_for_cancels_leave_some_for_an_account_on_their_connection`.

**Still open:** By reading, forged commands that name real accounts can fill the spare room too, if they are sent straight to the leader.
