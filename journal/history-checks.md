# A history that can tell when it is wrong

## The problem

Of 448 random flipped bits in `history.sqlite`, 26 changed a statement silently. After a restore, the history skipped every
block numbered below its position. Neither showed, because a statement made any difference good with a `not_recorded` line.

## Damage

SQLite's checksum extension covers whole pages, but it is not in the bundled build, and other tools could then not write the
file. So each row has a CRC-32 that includes its key.

That was not enough. A test that flips a bit of every used byte found that damage to the `heads` table's own page hides a
row, and a missing head looks like an account with no entries. The heads of accounts are now counted, and checked at each
start. Those of liens are too many for that, so such damage can still hide a lien's receipts, though never alter one.

Format 1 is copied into a new file, and not altered in place. The copy goes through the same code as new entries, converts
each event once, and leaves the old file whole until the rename.

## Restores

| Signal | Outcome |
| --- | --- |
| An event in the first block after the restore | Not enough. A history at block 10,000 never reads block 8,001 again |
| The jump in the term | Not enough. Two restores from one backup jump to the same term |
| The ledger's list of its restores | Chosen. A reader names the last that it knows, and a replica that knows another sends the list in place of records |

Feeds use the same list. A position may carry its stamp, and one from before the last restore gets a snapshot.

## Streaming statements

A statement is oldest first and the lists point backwards, so the first byte had to wait for a walk of the whole list: 10.7 s
for 2.7 million lines. Now every 256th entry of a list is a milestone, and each entry names the last one. The walk visits only
those, and the statement is then written one run at a time, as its reader takes it. That removed the files in which statements
waited, and with them the sixteen places that slow readers could hold. In `cargo bench --profile dev -p tidewater-history --bench history -- 8`, at a load
average of 48, the same statement began after 83 ms and took 10.4 s. The eighth million of fills went in at 187,000 a second,
and the file was 6% larger than format 1's.

## Power cuts in the test of mishaps

The simulated disk cannot serve a history, since SQLite opens its own files, and `strace` is not on every machine. So every other sync goes through one function, which a test can observe.
At each sync it works out what a cut would leave, checks all those images, and goes on from one. It takes SQLite's live file and log as they are, so `traced` still checks their syncs.

Nine syncs were removed, one at a time, and it failed for seven. Two runs were stopped after 50 s with no failure: the sync of a backup's `segments`, which the next step repeats, and that after a restored segment.

## Two histories from one backup

They share its notes of paths, and that did no harm in a test. Once one has backed up there, the other is refused, and drops only segments that the backup has.
`of_two_histories_that_came_from_one_backup_only_one_goes_on_with_it` shows it.
