# Large accounts and far gateways

Clients read a whole account to learn one fact, and asked once for each market. With 100,000 orders, or 80 ms and 5 Mbit/s to the gateway, a cancel took a download,
feeds never started, and the keeper timed out before it could top up.

## Parts

| Option | Verdict |
|---|---|
| The gateway filters a whole answer | Rejected. The replica still encodes it all, and a client cannot check the signature of what it has not seen |
| Compression | Rejected. A constant factor |
| A route for each need | Rejected. Each needs its own check in three clients |
| Queries that name a part | Chosen. The replica signs the question with the answer, like any read, so a gateway cannot leave an order out |

A part keeps the whole's type, with fewer orders or liens in it. So no client needed a new decoder. `Tickers` answers for many markets at once.
The Rust client and the gateway fall back to the whole when a replica of 0.4.0 does not know the query.

## Feeds

- The venue's `collateral` topic had every order in its snapshot, though no event of it tells of orders. It now has none.
- A socket may ask for short snapshots. A long one is then fetched on the side, so other topics on that socket keep flowing.
- Reads time out when nothing arrives, not when all has not arrived.
- Python's feeds measure how far behind they are, and say so, where they gave old prices as new.

## The test

`python/tests/test_large_accounts.py` has one account with 100,000 orders and 50,000 liens, 500 markets, and a proxy with 80 ms and 5 Mbit/s. It counts requests and bytes, which load does not change.
It takes about two minutes on three busy cores. No times were measured.

## Left

- The keeper reads all liens before it tops up: 17 MB for 50,000. It needs their stages from both ledgers, so a part would have to choose by stage.
- The page's liens panel reads all of them too.
- `account --follow` reads the whole account again after a change.
- CCXT's lists of finished orders read all that ended after `since`, as the history is in order of ending and CCXT's is of placing.
