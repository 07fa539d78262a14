# What a relay remembers, and what it merges

**Problem.** A receiver answers a proof as soon as it is queued, which keeps a commit off the relay's path, but a new
leader may have lost it. Going back to the source costs a connection and, on a lagging path, the whole lag again.

**Chosen.** Each lane keeps its last 160,000 messages or so in memory, and after any setback asks for the cursor and
resends from there. It goes to the source only if they do not reach back far enough. Losing them loses nothing. With
three relays and four leaders killed in turn, each backlog lands within a simulated second.

**Merging.** Under load every block has a checkpoint, so most runs are a few messages under a certificate that is
larger than they are, and a thin path would fill with certificates. Runs that are already waiting are joined under the
newest one. Nothing waits to be joined. Through a path that takes 300 ms a proof, 200 runs land within a simulated
second of the last, where one at a time they would need a minute.

**What failed.** The first version noticed a lost run only from the gap before the next one, so the last run before a
quiet spell stayed lost. A test that drops every fifth run showed it. An empty run now counts as a statement that its
checkpoint's messages came before it. The ordinary lane has no empty runs, so there a run that vanishes inside an open
connection waits for the next message or another relay.

## What full-size drills found

At `1f3cc4d`, two scenarios missed because of the relay. Each was then cut down to 4,000 traders, keeping its events,
and run once before and after a change, on a busy machine.

- **`lagging-relays`** took 33.5 s to drain at full size. A minute of lag is one certificate for each block of that
  minute, and nothing joined them: only runs in a queue of 64 ever were. The relay now reads ahead and joins as it goes.
  Making the drill's lag join what it lets go as well took the small copy from 7.4 s to 0.8 s, but that eased the fault
  and not the product, so it was taken out again. **The miss stands:** a receiver still checks every certificate that reaches it.
- **`mass-breach`** took 16.6 s to its last seizure. The guess was those same certificates, and it was wrong: the small
  copy went from 15.4 s to 17.8 s. The 6,000 accounts cause about 20,000 seizures, since each further fall is seized
  again, and most are on one ledger whose lane had a sixth of the megabit. Ordinary lanes now give way while any lane of
  seizures is behind and moving, which gave 6.9 s.
