# Rolling in a version of the rules

## The problem

Up to 0.2.0, a leader cut blocks at the newest version that it knew, and peers of different versions refused each other. So each
upgrade stopped a ledger, and had no way back. The next release had to run beside 0.2.0, which cannot be changed: it accepts only
version 3 in a greeting, fails on any extra field, and hangs up on an unknown request. It does ignore an unknown note from a peer,
and it skips an unknown link message.

## Where the activation is recorded

| Option | Outcome |
| --- | --- |
| Activate as soon as all five support it, as etcd does | Rejected: the fifth restart would end the way back, and gateways and reporters may not be ready |
| Log the operation in a block of version 3, and switch in a later one | Rejected: 0.2.0 cannot decode that block, and a refused activation would be in the log too |
| **The leader checks the proposal, and logs it in the first block of version 4** | Chosen. A block's version alone says who can read it |

So the leader must refuse every newer command before the log. `Action::since` has no wildcard, so a new command cannot be added without
a version. An activation waits until earlier operations have run, since they may change the operators.

## How the leader learns what others support

| Who | How | Rejected |
| --- | --- | --- |
| A replica | A note before each answer to the leader's clock request. Only an answer after the proposal's arrival counts | A remembered announcement, which outlives a replica that goes back |
| A reporter | A mark in the request id of its reports | A greeting, which a gateway hides; a new command, which cannot be logged yet |
| A linked ledger | A message in its urgent lane | A field in checkpoints, which relays of 0.2.0 decode |

A ledger of version 3 skips the message, so each side repeats its own once it first hears the other's. A repair starts the exchange again,
since a restore may have undone an activation.

## What it cost, and what was missed at first

- A new deployment sends two such messages each way, which moved the positions in some thirty tests. Naming the version in the deployment
  file would avoid that, but programs of 0.2.0 must still read the file.
- The audit took the message for a false part of a repair's statement.
- The simulator found that [snapshots could not be loaded](bugs/storage/snapshot-unreadable-after-activation.md) just after an activation.
- A retired ledger may be off for good, so it is sent none.
- Version 3 trusted an estimated downtime in the first block of any later version, since version 2 had noted no boot time. That now ends at version 3.

## What is not guaranteed

The checks on replicas and reporters protect only availability. A replica that goes back just after its answer is refused by its peers,
or stops at a state that it cannot read. It loses nothing. A refused proposal stays valid until its deadline.

A reader of records from 0.2.0 cannot be given the upgrade step, since it retries any refusal in silence. It gets the record, and stops with its own message.

## The checks

| Test | Covers |
| --- | --- |
| `operating::rolling` | The real 0.2.0 under load: each program leads and fills the other's empty disk, a replica goes back, and replicas crash during each activation |
| `activation` in `replica` | Each refusal, and power cuts at 24 moments of an activation |
| `random` in `audit` | Both mixed pairs of ledgers, with late seizures |
| One simulator seed in 32 | An upgrade amid all other faults, restores included |
