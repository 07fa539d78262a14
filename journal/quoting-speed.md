# How fast each client replaces quotes

The goal was TypeScript and Python within three times Rust, and CCXT within twice Python, with signed answers.

`bench/quoting/run.py` replaces 2,000 quotes (200 markets, five levels a side) through a gateway. The client had one core and a local cluster had two, on a machine with a load of about 100.
Figures are milliseconds: the middle of three turns' medians, and their range. Rust's client did not change, so its row shows the noise.

| | Before | After, first run | After, second run |
|---|---|---|---|
| Rust | 50 (46 to 58) | 60 (58 to 62) | 57 (55 to 68) |
| TypeScript | 134 (131 to 170) | 117 (113 to 132) | 144 (132 to 146) |
| Python | 225 (219 to 239) | 174 (105 to 176) | 179 (150 to 211) |
| CCXT | 1,321 (1,260 to 1,407) | 171 (170 to 175) | 183 (176 to 186) |

CCXT meets its goal. TypeScript is within it, but was before, and its gain is within the noise. Python is on the line, at 2.9 and 3.2 times Rust. A quiet machine should time them again.

| Change | Gain |
|---|---|
| Python encodes a command once for its signature and its digest, and builds instructions and results more cheaply | The client's CPU fell from 179 to 69 ms a round |
| Long trades take turns to be encoded, so the first is sent while the others are still being encoded | 16 ms with a core of its own. It loses 17 ms when it shares cores with the cluster |
| Cached encodings of integers, and pydantic's JSON writer | About 5 ms. The benchmark's prices repeat, which flatters the cache |
| CCXT builds its orders without `safe_order`, and rounds only the sizes and prices that need it | Not timed apart |
| CCXT looks up a batch's markets once | Its thread's CPU fell from 108 to 66 ms |

Turning Python's garbage collector off saves another 15 ms. That is the program's choice, so the library leaves it on.
