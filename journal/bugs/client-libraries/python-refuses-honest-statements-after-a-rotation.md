# Python called an honest gateway false for 20 s after a rotation

**Found by** an independent test of proven reads.

**How it showed.** `backing(full=True)` raised `RetiredKeys` in a client that had read a state under the new keys.

**Cause.** The gateway went on sharing a statement from before the rotation, and Python asked only once.

**Fix.** A gateway checks each ledger's keys, at most once a second, before it shares a full statement. Python asks up to three more times, a second apart. Accepting statements from before the rotation was rejected, since a thief chooses a forgery's date.

**Cost.** A full statement takes up to 1 s longer while a ledger is down. Python takes 3 s to refuse retired keys.

**Test.** `a_full_statement_is_not_shared_once_a_ledger_has_new_keys` and `test_a_statement_from_before_a_change_of_keys_is_asked_for_again`.
