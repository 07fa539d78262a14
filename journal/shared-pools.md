# Pools that callers share

**Problem.** Keepers, relays, standbys and audits have no logins. Wherever they shared a pool of turns, a stranger could take it all.

**Decision.** `host::turns` gives a free turn to the address that holds fewest, and there to the connection that holds fewest. A turn whose length the caller decides is on lease.
A call that waits for something else, such as a later state, holds no turn meanwhile.

| Not chosen | Why |
| --- | --- |
| A cap for each address | All the clients behind a proxy have one address |
| Round robin over calls, as in `replica/src/fair.rs` | It shares out starts, and not what is held, so long calls still take the pool |
| Ending only the stream whose lease is over | A stream is not polled while its reader reads nothing |

## The pools

| Where | Pool | How it is shared | What a stranger can still do |
| --- | --- | --- | --- |
| Gateway | Proofs of states, whole states, pages | `host::turns` | See below |
| Gateway | Statements of accounts, what-ifs, lists of accounts | `host::turns` | See below |
| Gateway | Readers of records | `host::turns`, on lease | See below |
| Replica | Seeds | `host::turns`, on lease | See below |
| Replica | Held states | One state serves all who wait | [Delay full statements of large states](bugs/overload/stranger-blocks-full-statements.md) |
| Replica | Exports | `host::turns`, on lease, and reserved ahead | [Outlast reservations, if states are large](bugs/overload/stranger-holds-the-turns-at-exporting.md) |
| Both | Revocations | `host::turns`: by orders at a gateway, and [paced](bugs/overload/stranger-fills-the-room-for-revocations.md) at a leader | See below |
| Gateway | Queries, outcomes, conflated feeds, searches for a trader, reads of the history | First come, with a queue | Delay others, by its number of connections |
| Gateway | Relays' connections | One call for each relay, in order | The same |
| Gateway | Topics | First come, no queue | Fill them |
| Gateway | Connections | The last are kept for addresses that have few | [Fill them from many addresses](bugs/gateways-and-feeds/strangers-shut-relays-out-of-a-gateway.md) |
| Gateway | Large answers and requests | The oldest holder is cut off after 5 s | Have others' large answers refused |
| Both | Waiting commands; a replica's feeds, streams and unsent answers | `host::share`, which assures each connection a little | Hold others to that little |
| Replica | Queries, signature checks, proof checks | Connections take turns | Delay others, by its number of connections |
| Replica | Connections, forwarded connections, monitors | A new one displaces the idlest or oldest | Make others reconnect |

## Still open

- A stranger with far more addresses than there are turns, or as many connections at the caller's own address, makes the queue longer than the caller waits.
  Only logins or a list of known addresses could tell them apart. Expected to fail: `a_quiet_caller_gets_a_turn_beside_far_more_addresses_than_turns` in `host`.
- Exports have [a long lease](bugs/overload/stranger-holds-the-turns-at-exporting.md), which leaves time to copy the state.
- The pools marked "first come" do not know their callers yet. The last column is from reading the code, except where it names a bug or a test.
