# The TypeScript client and the trading page

**Problem.** Nobody could trade from a browser. Gateways are not trusted, so a page needs all that the other clients do about
resends and refusals, and must never hold the owner's key.

## Choices

The options on the right were reasoned about, and not built.

| Chosen | In place of | Why |
| --- | --- | --- |
| Web Crypto's Ed25519 | A library | Only it can hold a key that no script can read. It signs asynchronously, so calls queue in their order before they are sent |
| A signing client needs a fingerprint or `trustsGateway` | Python's fallback to a second gateway's word | One way to confirm a refusal |
| Commands go only on the socket | A fallback to HTTP | One way to keep their order. It rules out gateways of 0.2.0 |
| Feeds call a listener | Async iterators | There is no buffer to bound |
| The built page is committed, and a test rebuilds it | A build script that runs Node | `cargo install` needs no Node. The script is 249 KB |
| A newcomer pastes existing commands | A faucet route, with an owner's key made in the page | The gateway holds no issuer's key, and a local cluster teaches the real steps |
| The page takes only a `tw` address | Bare hex too | A secret key is 64 hex digits as well, and would have gone to the gateway in a URL |

## One table of outcomes

The clients were thought to agree. `docs/outcome-cases.json` found five cases of 36 in which they did not.

| Case | Differed | Now |
| --- | --- | --- |
| A shed copy, and then a refusal | Python said unknown | Refused |
| A cancel that is shed until patience ends | Python, and the first TypeScript, said unknown | `overloaded` |
| A shed order that a replica says has expired | Python said `deadline_passed` | `overloaded` |
| A gateway turns a saved command away | Rust said refused, though an earlier copy may have run | Unknown |
| A saved order is shed | Rust says unknown at once, and the others resend first | Left so. None calls it refused, which is all that the table asks |

## Figures

One run each, on a debug build and a machine whose load was several times its 32 cores. The first table is `npx tsx scripts/bench.ts`.

| Commands at once | Instructions in each | Wall time for each, µs | The client's CPU, µs |
| --- | --- | --- | --- |
| 1 | 1 | 6,609 | 2,161 |
| 1 | 100 | 7,724 | 2,220 |
| 100 | 1 | 341 | 282 |
| 10,000 | 1 | 161 | 187 |

A script that follows the page took 0.8 s for `up`, with one collateral ledger, and 1.0 s more to its first fill. The page loaded in 0.3 s and used about a
tenth of a core, both with no open orders and with 1,000 on as many levels.
