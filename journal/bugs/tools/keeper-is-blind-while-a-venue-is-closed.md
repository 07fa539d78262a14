# A keeper is blind while a restored venue is closed

**Found by** an independent test of keepers, backups and the upgrade.

**How it showed.** BTC slid by 0.2% a second for 40 s before the reopening. The keeper sent nothing and warned of nothing, and the position was liquidated within 5 s of the reopening, with its whole budget unused.

**Cause,** from reading. A closed venue values margin at the backup's prices. Its grace ends at once at the reopening, since every link is back by then.

**Fix.** None: this is open. The grace's first stage could outlast a reopening by some seconds, or the keeper could go by the reported prices.

**Script.** It ran on real processes, with helpers for starting a cluster that are not kept. There is no test yet.

```text
"""A restored venue answers a keeper with the margin of the backup's prices until it reopens, and liquidates in the block that reopens it.

The price slides by 0.2% a second. The keeper runs throughout, with funds and budget, and the link is fresh from the repair on.
CONTROL=1 has the same slide with no restore.
"""
from aged import *


def case():
    with Aged() as s:
        s.start_all()
        maker, keeper = s.trader(SALT=1_000_000), s.new_key("keeper")
        trader = s.kept_trader(maker, keeper, ["SALT"])
        place(maker, "BTC", "buy", 1, 91_500)
        s.spawn("keeper", "keeper", "run", trader.key.public, "--key", "keys/keeper.key")
        if not CONTROL:
            s.restore_all(V, s.back_up(V))
            s.repair(L)
        logged = len(s.log("keeper"))
        for _ in range(40):
            time.sleep(1)
            s.prices["BTC"] -= 200
        time.sleep(5)
        margin = trader.margin()
        say(f"at {s.prices['BTC']} the venue says equity {margin.equity} against {margin.maintenance}; the keeper said {s.log('keeper')[logged:]!r}")
        if not CONTROL:
            s.enact(V, "reopen-ledger")
        time.sleep(5)
        account = trader.account()
        return not account.positions, f"positions {[str(it.size) for it in account.positions]}, equity {account.margin.equity}, and {free(trader)} SALT free within the keeper's budget"


judge(case)
```
