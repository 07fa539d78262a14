# A trade with a second key escapes a correction

**Found by** an independent test of write-downs.

**How it showed.** A true winner passed its cash to a second key by eight round trips at 2% off the mark, for $960 of fees. The account that was wrongly written down got none of its $8,560 back.

**Cause,** from reading. `TransfersAwaitCorrections` guards only `transfer_cash`. `limited_change` takes only the present gain, so any later loss, real or staged, ends the debt.

**Fix.** None: this is open.

**Script.** It ran on real processes, with helpers for starting a cluster that are not kept. There is no test yet.

```text
"""docs/guarantees.md: a correction returns a false share "as far as the true winners have not been paid out".

As t-money's transfer-to-a-relative-escapes-a-correction, but the winner passes its cash to its second key by round trips in BTC, inside the band.
Nothing is paid out. Right outcome: the long, which gained nothing, gets back what it gave. CONTROL=1 leaves out those trades.
"""

import time

from kit import CONTROL, Venue, balance, cross, run, show
from rig import finish, until


def case():
    with Venue() as venue:
        winner, payer, second = venue.trader(SALT=50000), venue.trader(FERRO=2000), venue.trader(SALT=50000)
        long, short = venue.trader(SALT=50000), venue.trader(SALT=200000)
        cross(winner, payer, "SOL", 1000, 200)
        cross(long, short, "ETH", 50, 4000)
        venue.set(SOL=240, ETH=4800)
        cross(payer, winner, "SOL", 1000, 240)
        payer.pay_debt(payer.liens["FERRO"])
        until(lambda: venue.pool("FERRO") > 0)
        venue.set(ETH=None)
        venue.set(FERRO=55)
        until(lambda: long.account().written_down > 0)
        show("written down", winner=winner, long=long)
        while not CONTROL and balance(winner) > 0:
            cross(winner, second, "BTC", 1, 102000)
            cross(second, winner, "BTC", 1, 98000)
        venue.set(ETH=4000)
        time.sleep(2)
        show("ETH is back", winner=winner, second=second, long=long)
        print("the audit exits with", venue.audit())
        given = long.account().written_down
        finish(given > 100, f"the long, which gained nothing, has given ${given:.2f}; the winner's two keys have ${balance(winner) + balance(second):.2f}")


run(case)
```
