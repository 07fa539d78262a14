# Outside signers and saved commands

## The problem

A trial as a fund's treasurer found that Rust and the command line needed the secret in memory, and that Python took an HSM only through an undocumented substitute for its key class.
An approval that took 16 s failed on the default deadline. A command could be dated ahead by hand, but ran only in its last minute, and could not be taken back.

Nothing here was timed. The options below were weighed by reasoning, and only the chosen ones were built.

## Signers

- **Order.** Signing one command at a time keeps the order, but nine signatures of 0.1 to 0.9 s would take 4.5 s. So they are asked for together, and each command waits for the one before it: 0.9 s on the test's simulated clock.
  Python and TypeScript had such a queue already. Rust has one for each key, so that a hung signer holds up no other key. It keeps its turn until the command is in the outbox, since another thread could otherwise get there first.
- **A local secret takes the old path,** with no queue, timer or check of its own signature.
- **Barriers.** A client bars its shed orders with a cancel that nobody called for. A person or a policy engine behind a signer would see an unknown command, so an outside signer is never asked for one.
- **The program's protocol** is two verbs and hex. JSON with a label was the other option, but a label is not what is signed. A program that wants words passes its input to `saved show -`.

## Saved commands

### Running once across a restore

A restored ledger stays closed for 60 s, to outwait the deadlines that lost blocks could have taken. It cannot wait a day.

| Option | Verdict |
| --- | --- |
| A wrapper action that names the restore | Every rule, reader and encoder that matches on actions would have to unwrap it. And a query for an outcome has only the command's id, so it could not tell a saved command |
| The term in the request id, as for clocks that are ahead | Two restores from one backup give the same term, so a command that ran between them would run again |
| The restore's stamp in the request id | Chosen. No encoding changes. The mark has six bytes, so a random id has it once in 2⁴⁸ |

A command that names another restore gets `outcome_forgotten`, in its last minute and after its deadline too. `deadline_passed` would say that it never ran, and its signer would pay again.
Like a proposal's, the check relies on two restores having different stamps.

Version 5 ignores the mark, so that its logs replay. A backup from version 5 could then run a marked command twice, so a leader keeps such commands out of the log until version 6 is active.

### Bounding the results

A result is kept until its deadline. A day is 1,440 times the usual minute, and keys are free.

| Option | Verdict |
| --- | --- |
| 64 slots for each funded key | One minimum balance pays for 10 transfers an hour, so it funds 240 keys a day and holds 15,360 slots. Memory is unbounded |
| The same under a fixed total | About 70 minimum balances would fill a million slots, and shut out every fund |
| Evict results, and refuse older deadlines in the same hash bucket | Safe, but a stranger could void anyone's approvals |
| 64 for each key, and the stake that a slot needs doubles every 16,384 | Chosen. The total stays under 2²⁰, and only a larger holder can crowd a signer out |

A command with no slot gets `deadline_too_far`, which every client already took for an unknown outcome. It needs no slot in its last minute.

Found while writing it:

- A reused request id extends the old entry to the new deadline. So the slot is taken before the look-up, or a stranger would reuse a short command's id with a day's deadline.
- In a version's first block, some replicas have converted the venue's state and others have not. A stake read there could differ between them, so nobody has one in that block.
- A release or a move on a lien's own ledger had until its command's deadline to reach the venue. A saved move would have held its lien for a day, so the default is now at most 60 s.
- The audit kept every refusal until its deadline, so strangers could have filled its memory instead.

### Words

Rust formats the decoded command. Python's encoder ignores unknown fields, so Python and TypeScript read the words back from the encoded bytes. The three are written separately and share the vectors.
Words from a gateway would be worth nothing, so the API has no route for them.

### What an independent check found

- A closed ledger refused a saved command for good, and the message said "try again". Forgetting that refusal would make it no refusal at all, since anyone could send the command later. So the rule stays. `saved submit` does not send to a closed ledger, and says that a refusal is final.
- Taking a command back needs its deadline as well as its id. `--instead-of` copied both, but the docs named only the id.
