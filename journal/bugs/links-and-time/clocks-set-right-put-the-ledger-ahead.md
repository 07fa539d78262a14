# Clocks that were set right during a stop put the ledger ahead

**How it showed.** Clocks that were four days behind were corrected during a restart. The venue came back 96 hours ahead, and closed a solvent trader whose relay was 40 s late.

**Cause.** A new leader always added the last block's [offset](../../clock-offset.md) to the wall clocks.

**Fix.** It adds none if boot-time clocks measured the outage. From version 4 the venue never does, since its reporters time the rest.

**Cost.** A collateral ledger still goes ahead if its machines reboot too. Its heights are paced, so no lien ends early. A venue that is ahead of its clocks
takes a short power cut for one of unknown length, which fires every dead-man's switch.

**Test.** `clocks_that_are_set_right_during_a_stop_do_not_put_the_ledger_ahead`.
