# `drill --cluster` sends nothing once a retired ledger is switched off

**Found by** an independent test of keepers, backups and the upgrade.

**How it showed.** No drill could load an aged cluster.

**Cause,** from reading. The conductor's audit wants every ledger in the file.

**Fix.** None: this is open. It should go on without a gone ledger, as `audit` does.

**Script.** It ran on real processes, with helpers for starting a cluster that are not kept. There is no test yet.

```text
"""`drill --cluster` sends no traffic once a retired ledger is switched off. CONTROL=1 leaves that ledger running."""
from aged import *


def case():
    with Aged() as s:
        s.grow_old(False, off=not CONTROL)
        s.stopping.set(), time.sleep(0.3), s.stop("oracle")
        try:
            s.drill(5, 100, 200, 100, 10)
        except SetupFailed as error:
            if "driftwood did not answer" not in str(error):
                raise
            return True, "the drill ended with no traffic: driftwood did not answer"
        return False, "the drill sent its traffic"


judge(case)
```
