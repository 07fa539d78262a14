# A history's backup by hand and the gateway's own fail each other

**Found by** an independent test of keepers, backups and the upgrade.

**How it showed.** Under load, 2 of 12 backups by hand and 3 of the gateway's rounds failed with "another gateway is using archive". Nothing was lost.

**Cause,** from reading. The backup folder's lock does not wait, and has the message of a gateway's own folder.

**Fix.** None: this is open. The second should wait for the first.

**Script.** It ran on real processes, with helpers for starting a cluster that are not kept. There is no test yet.

```text
"""The runbook's `history backup` by hand, while the gateway runs, fails if the gateway's own round is under way, and blames "another gateway".

The rounds come every second, only to save time. CONTROL=1 backs up by hand to another folder.
"""
from aged import *


def case():
    with Aged() as s:
        s.start_all()
        s.stop("gateway")
        s.spawn("gateway", "gateway", "--http", f"{s.host}:8080", "--data", "data/gateway", "--history", "--history-backup", "archive", "--history-upkeep-every", "1s")
        until((s.folder / "archive/history.sqlite").exists, what="a first backup")
        failed, end, count = [], time.monotonic() + 20, 0
        while time.monotonic() < end:
            done, count = s.cli("history", "backup", "--data", "data/gateway", "--backup", "other" if CONTROL else "archive"), count + 1
            failed += [done.stderr.strip()] * bool(done.returncode)
            time.sleep(random.uniform(0, 0.05))
        rounds = s.log("gateway").count("upkeep failed")
        return bool(failed or rounds), f"{len(failed)} of {count} backups by hand and {rounds} of the gateway's rounds failed: {failed[:1]}"


judge(case)
```
