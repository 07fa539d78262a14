# Serving the clients of 0.2.0

Release 0.5.0 [deleted all of this](one-earlier-release.md).

## The problem

Version 4 of the rules adds events, refusals and fields. Borsh has no field names and no lengths, so a client of 0.2.0 that meets one
unknown byte drops its connection. Traders' programs and relays cannot all be upgraded at the moment of an activation.

## What was chosen

The stream has a version 3 that only extends version 2, and `Hello` says which one a caller speaks. A server translates for version 2
in one function. A caller of version 3 pays for no translation, and decodes a 0.2.0 server's answers as they are.

- **New variants** are replaced by the nearest old ones, in place, just before encoding. A gateway does that once for all readers of a feed.
- **New fields of views** follow the old layout. Stored views and exports keep their bytes.
- **Signed outcomes** hold a receipt as JSON, which 0.2.0's Rust client parses strictly. The replica signs the translated receipt. A gateway
  asks for that with a second call, and only when the first receipt turns out to be unreadable, so it never sends the call to a 0.2.0 replica.
- **JSON** is not translated. Python's models pass over unknown fields, events and codes. They list the values of four enums, which a test pins.
- **A test makes it hard to forget.** It parses today's declarations and a pinned copy of 0.2.0's. It makes 100,000 random answers from
  the first, translates them, and decodes them by the second. A failure names the enum and the variant.

## What lost

None of these was built, so they have no numbers.

| Option | Why not |
| --- | --- |
| A hand-written encoder of the old layouts, as version 1 had | It took 286 lines, and nothing noticed a variant that it forgot. A new client would need the matching decoder too |
| Exhaustive matches | They list about 150 variants that need nothing, and miss an enum that grows inside a struct |
| The version in `Hello`'s call id, which 0.2.0 ignores | It saves one reconnection to each old server, but gives a meaning to a number that clients are free to choose |
| One signed text with both forms of the receipt | Every client would have to know of the second form for ever |
| Refusing records and `State` to version 2 | 0.2.0's reader of records takes every refusal but `records_gone` for an outage, and would retry in silence. It does report a record that it cannot decode. Today's reader reports a final refusal |

## What was deleted

No replica has checked an authenticator since version 3, and 0.2.0's clients send none, so only the code that skips them in old logs
is left. Version 1 of the stream went too, and so did the calls that found a ledger of version 2 by sending it a query that it
could not decode. One of those turned a definite refusal of an order into an unknown outcome whenever it timed out.
