# Trying to break the last protocols of version 4

A model that wrote none of these changes read each one adversarially, and then tested its suspicions. It found no way to lose or unback money.

## Faults that were fixed

| Fault | Cause | Test |
| --- | --- | --- |
| `sub-account move` said of every move that it had not arrived, which invites a second move | It wanted the drop and the transfer side by side, and balance events lie between them. No test read its output | `the_command_line_sees_a_move_arrive` |
| Anyone could make an audit that had just started report a broken promise, by revoking an order that had run and sending it again | The audit took the repeated receipt for a first one. It also searched all of a deadline's revocations for each order | `an_order_from_before_the_audit_began_is_revoked_too_late_and_sent_again` |
| Strangers' void cancels held up a gateway's revocations | Its connection paid 16 turns a step for them, while a new connection owed nothing | `a_gateway_revokes_in_good_time_beside_void_cancels_on_two_hundred_connections` |
| A TypeScript client refused a newly listed market until it reconnected | It kept the listings until the term jumped, and a listing changes no term | "a market that is listed after the listings were read can be traded" |
| For the same reason, Python never learnt such a market's name, and signed its number after a restore had given it to another | The same | `test_a_number_that_was_listed_after_the_last_read_keeps_its_meaning` |
| A keeper that could read no lien said that the last one returns in 0 s | A default stood for no value | None |

Three more were found by reading, and fixed by their authors. Any replica could put early updates in the others' feeds. The audit could forget a group's
cancellation and then raise a false alarm. And it let an order be amended after a taker had got past it.

The longest waits in the simulator, in milliseconds, beside orders that fill the thread. Each pair is an account's real cancel, and a gateway's revocation.

| Strangers' void cancels | Not charged | Charged, revocations too | Keys with no account do not pay for revocations |
| --- | --- | --- | --- |
| On 1 connection | 13, 12 | 22, 25 | 22, 25 |
| On 20 | 14, 14 | 20, 78 | 17, 21 |
| On 200 | 15, 16 | 20, 970 | 20, 131 |
| A new connection for each batch | 14, 13 | 20, 1,346 | 17, 260 |

Leaving revocations out of the charge altogether was not tried, since strangers would then flood with those. An account still pays for its own,
or large accounts could raise the cost of all cancels and keep their full share.

## What held

- **Revocations.** Reading found no way to have a list name an order that ran or still can, through reused ids, forgotten receipts, `act_for`, attested batches, reloads or
  older versions. A restore does lose them, as documented. At 230,000 a second they took 4 to 15% of a thread, and added up to 15 MB to each cut.
- **Moves.** In 600 seeded histories, moves raced releases at both ends, dark links, elections, suspensions, repairs in either order and restores of either ledger.
  None stuck, took another's drop or alarmed the audit. Twelve of the seeds are now a test. They have no lapses and split no proof.
- **Dated confirmations, early feed updates, orders set aside, shared reads at a gateway, and a revoked agent's groups** were only read. So were the 64-bit weights
  of a batch of signatures, the joint check of attested batches, the deferred moves in a table's root, and the doubling of an order's wait.
- **Two restores of one backup** are far more than 1,000 terms apart, since a restore's term is at least the time in microseconds. If the clock is behind, one in a thousand is not.

## What remains

- **A stranger can fill a gateway's room for revocations.** With 400 requests in flight, two of six honest ones were refused and the rest took 0.5 to 0.8 s, against 10 ms.
  Those clients wait out the deadline. Serving only orders that the gateway has shed would not help, since in overload anyone can have orders shed.
- **While a link is dark, a trader with only a gateway cannot see its collateral, and its keeper renews nothing,** unless each has `--unproven`.
  On a local cluster, `lock`, `top-up`, `extend`, `release`, `transfer` and `cancel` still worked.
- **An audit that has resumed cannot tell whether an older order has expired.** So it notices that a taker wrongly got past one only if that order later fills or changes.

## The changed tests

| Test | As strict as before? |
| --- | --- |
| The checker's `moves_arrive_once` | No: any release of the lien, even a later one, excused a move whose units stayed behind. A release at home must now come first. One that the venue refused still excuses it, since no event says whose a refusal is |
| Collateral's `sub_accounts` | Yes, but the case in which seizures leave nothing was dropped. It is now `a_move_that_seizures_leave_nothing_for_is_not_granted` |
| `collateral_comes_back_from_a_venue_that_still_runs_version_3` | Yes. It requires the same claim, by a release |
| `test_a_book_with_a_limit_comes_from_the_conflated_feed` | Yes. It may wait, but requires every level exactly |
| The overload tests and `cutting.rs` | Yes. No limit moved, and floods of void cancels have tests of their own |
| The three of dark links in `honest.rs` | Yes, for a reader that knows the keys. Offline, one of them allows only the same verdict or `unproven` |
| `an_order_that_a_new_leader_sheds_is_asked_about_after_its_deadline_and_not_resent` | Yes. It counts the copies themselves |
