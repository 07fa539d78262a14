# Signing a snapshot's hash

## The problem

A leader cannot forge a command, but it could send every follower a made-up snapshot, and only the audit could tell.

## Options

| Option | Outcome |
| --- | --- |
| Ask a second replica for its hash at the time | Rejected. A leader with two followers that need its snapshot, and two replicas down, is a majority and must recover. Nobody is there to ask |
| Keep the sum of XXH3 hashes, and sign it | Rejected. Rows with a given sum are easy to find, and the sum ignored row numbers, so accounts could change places |
| A lattice hash | Not built. It needs 2 KiB of output for each row |
| Sign a SHA-256 of the rows' hashes, and store the signatures with the snapshot | Chosen. The signers need not be up |

SHA-256 takes 29% of the thread that records cuts, where LZ4 takes 45%, and about an eighth of a load's processor time.
Maps number their rows differently on each replica, so their hashes are sorted at each cut.

## Whose signature counts

The roster will not do: any one peer can add holders to it, and could then sign twice. So keys come from the deployment file and the
replica's own state. Seed 47 of the simulator then failed. Two replicas had empty disks and old files, and knew too few of the signers.
A replica that refuses a snapshot now asks a linked ledger for notices, which are signed by the ledger's own quorum.

Seed 6844 then failed. A repair had broken the chain of keys, so two empty replicas could check no notice. To them, one known peer that names
two new holders looks the same whether it lies or not. Recovery comes first: after eight tries a rejoining replica takes the roster's keys.

## What remains

- So a liar that also announces a false replacement can still deceive a rejoining replica. Closing that needs replacements that prove
  themselves, as by the operators' signatures.
- A snapshot of the earlier release has no signatures. A replica that needs one waits for the first new cut, which takes three others.
- The snapshot's list of seats is not signed. A false one can fork the ledger, as a lying leader already can.
- False contents under a true hash are found only on loading, when the receiver has already given up its own state. It rejoins.

## Learning new signers

This is the present rule, and it replaces the fallback to the roster above.

The receiver counts the latest holder of each seat that it knows from its deployment file or its own state, so each replacement makes a new part due. If it knows fewer than two, it logs `refused a snapshot`, and asks its peers for the
proposals that replaced them, which the state keeps with the operators' signatures. It checks those from the operators in its own state, or else the
founding ones. Since those may have been replaced, each replica in its file that answers must name the holder too, or have operators from whom the proposal follows. If a replica or the operators were replaced before version 3, it asks a linked ledger for notices. It never takes a peer's word: with neither proof it waits, and logs that it needs the newest deployment file.
A replica that has a state of its own loads the snapshot once to check it, before it gives that state up.
The founding state needs no signature, since the receiver can make it.
