# A resend can get another signed text than its first answer

**Found by** an independent check of the record, on an aged deployment.

**How it showed.** Once the replicas' deployment files differed, two signed results of one command had different texts.

**Cause,** from reading. The leader writes a receipt's text with the names in its own file (`replica/src/lead/receipts.rs`).

**Fix.** None: this is open. The text should depend on the ledger's state alone.

**Script.** It ran on real processes, with helpers for starting a cluster that are not kept. There is no test yet.

```text
"""The signed text of a refusal names a ledger by the leader's own deployment file. The runbook adds a ledger without refreshing the replicas' files,
so once one replica has a newer file, as any replacement does, a resend gets another signed text. CONTROL=1 gives all five the same file.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).with_name("tools")))
from scene import *

os.environ["STALE"] = "1"


def case():
    with scene(relays=1) as c:
        key = trader(c)
        until(lambda: get(c.urls[0] + "/v1/listings")["value"]["assets"][1]["fresh"])
        other = next(it for it in c.replicas("tidewater") if it != c.leader("tidewater"))
        if not CONTROL:
            c.kill(other), c.arguments[other].pop(), c.start(other), time.sleep(1), until(lambda: c.all_sound("tidewater"))
        c.kill("relay-0"), time.sleep(4)
        body = json.dumps(key.sign(draft(c, key, 0, {"type": "payout", "asset": 1, "value": "1", "cut_max": "0"}, 50))).encode()

        def text():
            request = urllib.request.Request(c.urls[0] + "/v1/commands", body, {"content-type": "application/json", "tidewater-signed": "true"})
            return json.load(urllib.request.urlopen(request, timeout=15))["text"]

        first = text()
        assert "link_stale" in first, first
        c.operate("hand-over", other[-1]), until(lambda: c.leader("tidewater") == other), time.sleep(1)
        second = text()
        print(first, second, sep="\n")
        return first != second, "the resend got " + ("the same text" if first == second else "another text")


judge(case)
```
