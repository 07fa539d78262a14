# One paused observer delays every top-up by 2 s

**Found by** an independent test of keepers, backups and the upgrade.

**How it showed.** With feed servers listed and one observer paused, top-ups took 2.6 s in place of 0.6.

**Cause,** from reading. The keeper waits for a feed's snapshot before it signs, only to notice a returned lock. A feed server gives a silent observer 2 s.

**Fix.** None: this is open. It could send beside that wait.

**Script.** It ran on real processes, with helpers for starting a cluster that are not kept. There is no test yet.

```text
"""A keeper sends no top-up until a feed's snapshot has come, and a feed server waits 2 s for a paused observer's.

All replicas, the relay and the keeper are sound.
CONTROL=1 pauses nothing.
"""
from aged import *


def case():
    with Aged(homes=("saltmarsh", "ferrow"), feed_servers=2) as s:
        s.grow_old(False)
        maker, keeper = s.trader(SALT=1_000_000), s.new_key("keeper")
        worst, added = 0, []
        for turn in range(2):
            victims = [] if CONTROL else [s.observers(V)[turn]]
            traders = {f"keeper-{turn}-{n}": s.kept_trader(maker, keeper) for n in range(4)}
            for name, trader in traders.items():
                s.spawn(name, "keeper", "run", trader.key.public, "--key", "keys/keeper.key")
            time.sleep(3), s.pause(*victims), time.sleep(2)
            s.prices["BTC"] = 98_000
            until(lambda: trader.margin().maintenance < 500, what="the fall")
            began, took = time.monotonic(), {}
            while time.monotonic() - began < 6:
                took |= {name: round(time.monotonic() - began, 2) for name in traders if name not in took and "Added" in s.log(name)}
                time.sleep(0.02)
            s.resume(*victims)
            say("paused", victims, took)
            worst = max([worst, *(took.get(name, 6) for name in traders)])
            s.prices["BTC"] = 100_000
            [s.stop(name) for name in traders], time.sleep(2)
        return worst > 1.8, f"the slowest top-up ran {worst} s after the venue showed the shortfall"


judge(case)
```
