# First tasks in 0.5.0, from the docs alone

A model did these tasks with a built program, the README, the docs, `--help` and Python's help, and read no source. Everything ran on one machine, on loopback.
It did not try the installation of the binary, systemd, feed servers, a standby or a restore.

## Tasks

| Task | Result |
| --- | --- |
| The tutorial, and a restart of its cluster | Every command worked as written, and the balance survived |
| Python: the page's example, then a program that locks, trades and releases | The example worked. The program failed once, at `release` |
| Found a venue and one collateral ledger, with four observers, a relay, three reporters and a gateway with TLS | Worked at the first try, and `doctor` found nothing |
| List two markets by proposal | Both ran. The second had no price, since its reporters read standard input |
| Back up a ledger and a history | Both worked |
| Restart a replica, and replace two | All worked. The old replicas were left running, and the one whose log was read stopped as `replaced` |

## Stumbles

| Page | Stumble | Change |
| --- | --- | --- |
| Tutorial | `set-price` was used three sections before it was explained | It is explained at its first use |
| Clients | After the tutorial, `keys new && faucet` fails with `key_exists`, and skips the faucet | The page says to skip `keys new` |
| Clients | Nothing showed how to close a position or release one lien in Python | One sentence does |
| Clients | The page opens with rules about shed orders, before that word or any example | Links to the glossary and to each language |
| Deployment | Step 1 did not say that `$PORT` is the first of three, which matters on one machine | It does |
| Deployment | "All four" assumed four parties, and "both files" needed a look back | Reworded |
| Deployment | Gateways should start with the ledgers, but the page said so only after step 8 | Step 7 says it |
| Runbook | Listing a market left out the reporters. `--walk` hides this, since it prices a new market by itself | The step is there |
| Runbook | A second backup to the same `--out` fails with `file_exists` | It asks for a new folder |
| Runbook | A replacement's files left out the deployment file, and it signs about 3 s after `rotate-keys`, not at once | Both are said |

## Faults found in the product

These are as found, and none harms funds.

- Python's `wait_for_credit` takes a `Lien`, but `release` takes its id. `release(lien)` raises `AttributeError: 'Lien' object has no attribute 'partition'`.
- For about 3 s after a replacement's `rotate-keys` has run, `doctor` reports `replica_not_signing`, and advises that same proposal.
- When only a new market lacks a price, `doctor` advises starting price feeds that are already running.
- `history verify` prints only a table's headings for a backup with no segment, and does not say that it passed.
- `collateral` shows 30 days and 23 hours as `1month 13h`, beside `29days 23h`.
