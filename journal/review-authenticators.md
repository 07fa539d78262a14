# An independent check of authenticators

Followers accept a client's MAC in place of its signature. Someone who wrote none of it read each statement of
[Who sent a command](../docs/protocol.md#who-sent-a-command) against the code, and added tests where there were none.
Tests are in `replica/tests/replica/lies.rs` and `wire/src/authenticator.rs`, unless a row says otherwise.

## What holds

| Statement or trap | Why | Test |
| --- | --- | --- |
| No client or gateway makes honest replicas disagree | Only a command with a good signature enters an honest leader's block, and a follower's fallback is that same ZIP-215 check | `a_client_or_gateway_that_spoils_or_strips_macs_…`, `good_macs_get_no_bad_signature_…` |
| A gateway lists false identities | The identity is hashed into the key, and clamping clears any torsion | `macs_for_false_identities_…` (new) |
| Resends with other MACs, across a change of leader | A request's digest leaves out the signature and the MACs, and each resend is checked anew | `a_resend_with_other_macs_…` (new) |
| Small-order keys | They share no secret, so every replica checks the signature, and batches give the same verdict as single checks | `a_weak_key_shares_no_secret`, `a_key_that_anyone_can_sign_for_…` (new) |
| A lying leader forges nothing | It knows only its own MAC keys | `a_lying_leader_forges_nothing_…` |
| A forged copy does not block the real command | Its refusal is not remembered | `a_forged_copy_does_not_use_up_a_request` (new) |
| Agents | The key is the signer's and not the account's | `an_agent_cannot_make_a_mac_for_another_signer` |
| A replaced seat | Keys and stored verdicts are bound to the holder's identity. Two seats cannot share one | `a_seats_new_holder_takes_no_mac_…` |
| Operators, reporters and issuers | Their actions take no MAC, and a command with cosignatures takes none either | `no_mac_stands_for_an_operator_…` |
| Stored verdicts | Each is the hash of a whole committed entry with no refused command | `a_restart_checks_only_the_blocks_…` |
| An election or a snapshot between check and execution | An early check is used only for the same term and index, and carries the block that it checked. A MAC depends on no state | Read only |
| Fresh keys with bad MACs | At most 400 keys are derived in 50 ms | `fresh_keys_with_bad_macs_…` |

## What did not

1. **Snapshots go round the check.** A follower installs its leader's snapshot, and a starting replica any one peer's, on that replica's
   word. So one liar can make up a state, though not a command. This was found by reading, and is as old as snapshots. The trust table
   now says it. Closing it takes a second replica's word for each snapshot's checksum, which is not built.
2. **Followers that all accepted a bad signature do not agree for good.** One that replays the block without its verdict has no keys yet,
   so it checks the signature and refuses. So does a restore. It takes a lying leader and client together, and it raises the alarm.
   The table now says so, and `a_bad_signature_that_all_accepted_…` shows it.
3. **The audit took `bad_signature` for a command's verdict.** A forged copy beside the real command gave a false alarm, and if it came first
   the real one went unaudited. That is fixed, and tested by the audit's `a_forged_copy_of_a_command_does_not_count_as_its_verdict`.
