# A claim that has passed on misses its correction

**Found by** an independent test of write-downs.

**How it showed.** With one feed dead, a write-down took $17,112 from the only visible winner. A crash bankrupted it, and its claim passed to a short. The feed returned and showed a second winner with as large a gain. The correction took nothing from that winner, and the short stayed $8,556 worse off.

**Cause,** from reading. `WriteDowns::pass` moves the claim, and not the share of the pending write-down. `limited_change` caps the bankrupt's refund at its claim, which is now 0.

**Fix.** None: this is open. The refund should follow the claim.

**Script.** It ran on real processes, with helpers for starting a cluster that are not kept. There is no test yet.

```text
"""docs/specification.md: when a mark in doubt returns, "The loss is shared again as it would have been at the returning mark".

With ETH's feed dead, a write-down takes $17,000 from the only visible winner, a long in SOL. SOL then crashes, and that long is bankrupt:
its claim passes to the short, who goes without. ETH returns 20% up, so a hidden winner had as large a gain at the write-down.
Right outcome: the hidden winner gives half, and the short gets it. CONTROL=1 lets ETH return just before SOL crashes.
"""

import time

from kit import CONTROL, Venue, balance, cross, operate, run, show
from rig import finish, until


def case():
    with Venue() as venue:
        long, payer, short = venue.trader(SALT=25000), venue.trader(FERRO=2000), venue.trader(SALT=200000)
        hidden, loser = venue.trader(SALT=50000), venue.trader(SALT=200000)
        cross(long, payer, "SOL", 1000, 200)
        cross(hidden, loser, "ETH", 50, 4000)
        venue.set(SOL=240)
        cross(payer, short, "SOL", 1000, 240)
        payer.pay_debt(payer.liens["FERRO"])
        until(lambda: venue.pool("FERRO") > 0)
        venue.set(ETH=None)
        venue.set(FERRO=55)
        until(lambda: long.account().written_down > 0)
        all_ = dict(long=long, short=short, hidden=hidden)
        show("written down", **all_)
        for step in [dict(SOL=170), dict(ETH=4800)][:: -1 if CONTROL else 1]:
            venue.set(**step)
            time.sleep(1.5)
            show(step, **all_)
        print("the audit exits with", venue.audit())
        given = hidden.account().written_down
        finish(given < 8000, f"the hidden winner gave ${given:.2f}; the short has ${balance(short):.2f} of $70000, and the bankrupt's balance is ${balance(long):.2f}")


run(case)
```
