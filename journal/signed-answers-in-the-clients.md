# Checking signed answers in Python and TypeScript

These clients checked an answer only if a lie would have caused a second payment. A mock gateway showed what that missed. It dropped a transfer, a cancel and
a dead-man's switch and called each done, and it called an agent's approval refused although it had run. With no deployment file, it made an order for ETH buy BTC.

Now every result and every read rests on a replica's signature. `answers` checks the signature, `replicas` decides whose counts, and `reads` and `outcomes` use both.

| Question | Options | Chosen |
| --- | --- | --- |
| What is signed | Borsh, which each client would encode for every view and receipt; the JSON text | The text. The client parses the very bytes that it checked, and a new field needs no change |
| When a result is checked | In the outbox, as it arrives; afterwards, in its own call | Afterwards. Checking may have to ask who is in service, which would hold up the socket. So a gateway's word still steers resending, which it could spoil anyway |
| Asking who is in service | With the usual retries at every gateway; once, at the gateway that gave the answer | Once. With retries, a silent ledger's inquiry would go on moving the client between gateways for 30 s |
| The collateral | The gateway's join; the join repeated in each client | Repeated, in about 300 lines for each language, since no replica sees two ledgers. A test compares it with an honest gateway's |
| Later names | Only from the file; from signed listings | Signed listings. The file still says what a bare number means, so a restore cannot change that unnoticed |
| An unsigned refusal of a read | Pass it on; count it as no answer | No answer, except `malformed` and `past_limit`, which say nothing of a ledger |
| A client with no deployment | Ask a second gateway; find a local gateway's file; refuse | Refuse. Neither of the others could vouch for a name |

This deleted the list of commands that were harmless twice, the test for an order left undone, the second gateway's word, the links to served files, and the refusal of names that the file lacks.

## Cost

Each figure is the range of three runs, which alternated with `trusts_gateway`. The cluster was a debug build with one collateral ledger, sharing three cores with the client
on a very busy machine, so only the ratios mean much. Processor time is the client's, for one call. The wait is the median for a call, or for all 64.

| Call | Processor, trusted (ms) | Processor, signed | Wait, trusted (ms) | Wait, signed |
| --- | --- | --- | --- | --- |
| Python: one cancel | 1.1 to 1.7 | 1.5 to 1.8 | 4.1 to 7.1 | 4.9 to 6.3 |
| Python: 64 at once | 0.26 to 0.29 | 0.30 to 0.37 | 32 to 38 | 31 to 53 |
| Python: `account` | 1.2 to 1.5 | 1.5 to 2.3 | 3.3 to 4.2 | 3.4 to 5.0 |
| Python: `collateral` | 1.3 to 1.8 | 6.9 to 8.6 | 5.1 to 8.1 | 13 to 17 |
| TypeScript: one cancel | 2.2 to 3.7 | 3.2 to 3.8 | 6.5 to 10 | 7.5 to 8.9 |
| TypeScript: 64 at once | 0.33 to 0.50 | 0.97 to 1.2 | 29 to 50 | 80 to 94 |
| TypeScript: `account` | 2.3 to 3.2 | 3.9 to 4.9 | 3.8 to 4.5 | 5.5 to 6.9 |
| TypeScript: `collateral` | 2.2 to 2.6 | 18 to 21 | 5.5 to 6.3 | 22 to 24 |

`collateral` is six requests here in place of one, and four more for each further ledger. `wait_for_credit` reads only its lien's ledger.
A block's results share one signature, which is checked once. So a burst in TypeScript probably pays for its paths: Web Crypto makes each hash an asynchronous call. A synchronous SHA-256 has not been tried.

To measure again, run `python/bench.py` with `TIDEWATER_DEPLOYMENT` and then with only `TIDEWATER_TRUSTS_GATEWAY=1`, and `typescript/scripts/bench.ts` with and without `--trusts-gateway`.
