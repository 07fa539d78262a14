# Running beside one earlier release

## The problem

Release 0.4.0 still [served the clients of 0.2.0](released-clients.md), and ran beside its replicas. That took a second version of the
stream, a dialect on every connection, a client that greeted twice, two extra calls, and exceptions in consensus. Every new event or
refusal needed a translation, and CI built two old releases.

## What was chosen

A program runs beside the previous release only. Stored data is another matter: every decoder stays, the corpus holds each version's
results, and a test opens a killed folder of each release, takes it to the newest rules and trades.

Neither greeting names a release, and 0.4.0's cannot be changed. So this is all that can be told:

| Greeting | 0.2.0 | 0.3.0 | 0.4.0 | So |
| --- | --- | --- | --- | --- |
| The stream's version | 2 | 3 | 3 | 0.2.0 is refused by name. 0.3.0 cannot be told from 0.4.0 |
| What a replica sends its peers | 3 | 3 or 4 | 3 until it has loaded its state, then up to 5 | No peer can be refused for what it sends |
| What a replica accepts | 3 | 3 and 4 | 3 to 5 | Sending at least 5 makes the two older ones hang up |

A replica therefore greets with version 5 or later, even while its ledger runs version 4. The older replica then logs that it must be
upgraded, and the newer one logs the same of its peer.

## What lost

| Option | Why not |
| --- | --- |
| Version 4 of the stream | 0.4.0's servers refuse it, so a client would greet twice again. Its clients would still say 3 |
| Refusing a peer that greets with less than 5 | It refuses every 0.4.0 replica that is starting or has an empty disk |
| Telling 0.3.0's clients by the secretless `Revoke` that only they send | They send it only in an overload, and take its refusal for an old gateway |
| Asking each peer `Supported` on its client port | It tells them apart, but adds a second connection to each greeting, for what the older program already refuses |

## From 0.5.0 to 0.6.0

The same rule moved on by one release. A replica greets with at least 6 and accepts 5 to 7, so one of 0.4.0 hangs up. The stream's `Shed`, consensus's untimed `Health`, two retired notes and the clients' fallbacks for 0.4.0's servers went.
The field `secrets` stays, since 0.5.0's clients send it. So does `lead/overtaken.rs`, which serves any ledger that still runs version 5, whatever its program.

Version 7 is named branches in the live venue, which now stores its version. A fifth copy of the venue would have been 20,000 lines for a few dozen changed ones.

## What had to stay in 0.5.0

- `Refusal::for_link`. It looked like a translation for 0.2.0, but it decides the bytes of a `ReleaseRefused` message, so it is a rule of versions 4 and 5.
- The answer to consensus's untimed `Health`, which 0.4.0 sends while it starts, and the two doubled flags in its layout.
- Revoking by digest in the client, because a ledger may run version 4 until its operators activate the next.
- The pinned layouts of the stream. They are now 0.4.0's.

The corpus no longer forces changes that only frozen venues ask about, since nobody edits those. Their cases are still replayed.
