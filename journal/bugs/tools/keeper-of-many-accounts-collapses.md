# A keeper of a few hundred accounts stops working at a gateway

**Found by** an independent test of keepers, backups and the upgrade.

**How it showed.** With 500 accounts and a round trip of 60 ms to the venue, `keeper run --gateway` called a healthy venue silent and made no top-up. In a fall of 12% all 500 were liquidated. The same keeper with no gateway lost none.

**Cause,** from reading. Every account's loops share one connection, and a gateway takes 64 queries of a connection at a time. The wait in that queue counts toward the keeper's 3 s, a read that is given up is still served, and a failed look at renewals is repeated after 3 s in place of 60.

**Fix.** None: this is open. Bound the reads in flight to the venue, and start each one's clock when it is sent. Bounding whole looks would be wrong: a slow collateral ledger holds each for up to 3 s, so 500 accounts would take over a minute.

**Script.** It ran on real processes, with helpers for starting a cluster that are not kept. There is no test yet.

```text
"""One keeper serves ACCOUNTS (500) through a gateway, and the venue's replicas are a ROUND_TRIP (0.06 s) from each other and from it.
BTC falls by 12% in 40 s, as in the brief. Nothing fails. It needs root, for a network namespace and a TUN device.

CONTROL=1 runs the same keeper with no gateway.
"""
import collections

import distance
from aged import *

ACCOUNTS, ROUND_TRIP = int(os.environ.get("ACCOUNTS", 500)), float(os.environ.get("ROUND_TRIP", 0.06))


def case():
    with Aged(homes=("saltmarsh",)) as s:
        s.start_all()
        maker, keeper = s.trader(SALT=10_000_000), s.new_key("keeper")
        keys, issuer = [SecretKey.generate() for _ in range(ACCOUNTS)], s.client("issuer-SALT")
        for first in range(0, ACCOUNTS, 200):
            issuer.execute(1, {"type": "mint", "asset": 0, "grants": [{"to": str(it.public), "amount": "20000"} for it in keys[first : first + 200]]})
        place(maker, "BTC", "sell", str(D(ACCOUNTS) / 10), 100_000)

        async def each(act):
            room = asyncio.Semaphore(30)

            async def one(key):
                async with room, AsyncClient(s.url, key, trusts_gateway=True) as client:
                    return await act(client)

            return await asyncio.gather(*map(one, keys))

        async def go_long(client):
            lien = await client.lock("SALT", 1130, "6days")
            await client.approve_keeper(keeper, "SALT", 10_000)
            await client.wait_for_credit(lien)
            for _ in range(50):
                with suppress(Refused):
                    if (await client.order(orders.place(await client.market("BTC"), "buy", "0.1", 100_000, kind="immediate_or_cancel"))).filled:
                        return
                await asyncio.sleep(0.3)
            raise SetupFailed("no fill")

        async def has_position(client):
            return bool((await client.account()).positions)

        asyncio.run(each(go_long))
        s.running["distance"] = distance.delay(s.host, [7110 + 10 * seat + n for seat in range(5) for n in (0, 1)], ROUND_TRIP)
        time.sleep(3)
        s.spawn("keeper", "keeper", "run", *(it.public for it in keys), "--key", "keys/keeper.key", *([] if CONTROL else ["--gateway", f"{s.host}:8081"]))
        counts = lambda: dict(collections.Counter(a or b for a, b in re.findall(r'(Added)|code="(\w+)', s.log("keeper"))))
        time.sleep(15)
        say("before the fall", counts())
        slowest = 0
        for second in range(40):
            s.prices["BTC"] -= 300
            began = time.monotonic()
            maker.margin()
            slowest = max(slowest, time.monotonic() - began)
            time.sleep(max(0, began + 1 - time.monotonic()))
            if second % 10 == 9:
                say(s.prices["BTC"], counts())
        time.sleep(3)
        s.stop("keeper")
        lost = asyncio.run(each(has_position)).count(False)
        return lost > 0, f"{lost} of {ACCOUNTS} accounts were liquidated; the keeper logged {counts()}, while another client's reads through that gateway took at most {slowest:.2f} s"


in_own_network()
judge(case)
```
