# Reads of collateral take a gateway's files once a retired ledger's machines are off

**Found by** an independent check of the record, on an aged deployment.

**How it showed.** With that ledger's addresses dropping packets, each read took 1.3 s and opened ten sockets. 512 readers took all 4,096 of a gateway's files, though no request failed.

**Cause,** from reading. Each read asks anew whether the ledger is switched off, which dials five replicas twice.

**Fix.** None: this is open. Reads could share that answer for a second or two.

**Script.** It ran on real processes, with helpers for starting a cluster that are not kept. There is no test yet.

```text
"""With a retired ledger's machines switched off, each `/collateral` read opens ten sockets to them, outside the gateway's budget of files.
So 500 reads at once take every file of a gateway that may have 4,096. CONTROL=1 leaves that ledger switched on.
"""
import resource, sys
from collections import Counter
from pathlib import Path

import aiohttp

sys.path.insert(0, str(Path(__file__).with_name("tools")))
from scene import *

FILES = 4096


async def crowd(c, key):
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
        answers, peak, end = Counter(), 0, time.time() + 15

        async def reader(path):
            while time.time() < end:
                try:
                    async with http.get(c.urls[0] + path) as answer:
                        body = await answer.text()
                        answers[path.rsplit("/", 1)[1], answer.status if answer.status == 200 else body[:150]] += 1
                except aiohttp.ClientError as error:
                    answers[type(error).__name__] += 1
                await asyncio.sleep(0.5)

        paths = [f"/v1/accounts/{SecretKey.generate().public}/collateral" for _ in range(500)] + [f"/v1/accounts/{key.public}/{it}" for it in ("statement", "history", "fills")] * 4
        readers = asyncio.gather(*map(reader, paths))
        while not readers.done():
            peak = max(peak, c.files_of("gateway-0"))
            await asyncio.sleep(0.1)
        return answers, peak


def case():
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILES, FILES))
    with scene(relays=1, histories=1, gateway_flags=["--history-seal-every=2s"]) as c:
        c.switch_on_driftwood() if CONTROL else c.unplug_driftwood()
        key = trader(c)
        time.sleep(3)
        answers, peak = asyncio.run(crowd(c, key))
        logged = [it for it in (c.folder / "gateway-0.log").read_text().splitlines() if "open files" in it or "ERROR" in it]
        print(dict(answers), *logged[:3], logged[-1:], c.died(), sep="\n")
        return peak > FILES - 50, f"512 readers had the gateway hold {peak} of {FILES} files, and it logged {len(logged)} errors"


judge(case)
```
