# `operator submit` gives up on an activation that the leader still holds

**Found by** an independent test of keepers, backups and the upgrade.

**How it showed.** A follower died during the conversion to version 6. `submit` exited with 4 after 12 s and blamed the leader. The activation ran when that follower returned.

**Cause,** from reading. The leader waits 25 s for replicas to convert, and the command line 12 s for an answer.

**Fix.** None: this is open. `submit` should outwait the leader.

**Script.** It ran on real processes, with helpers for starting a cluster that are not kept. There is no test yet.

```text
"""A follower dies while the venue converts its state. The leader waits 25 s for it, but `operator submit` gives up after 12 s, and blames the leader.
The activation then runs by itself when that replica is started. It needs $PREVIOUS.

CONTROL=1 kills the follower before the submission, which gives the refusal that the runbook promises.
"""
from aged import *


def case():
    with Aged(program=PREVIOUS) as s:
        s.start_all(feed=False)
        s.list_servers(), s.start_servers()
        s.program = PROGRAM
        [s.roll(it, PROGRAM) for it in s.ledgers]
        s.stop("gateway")
        s.drill(300, 30_000, 400_000, 1000, 100, markets=32)
        proposal, victim = s.propose(V, "activate", 6), (s.leader(V) + 1) % 5
        versions = lambda: [int(s.metrics(f"{V}-{seat}").get("active_version", 0)) for seat in range(5)]
        if CONTROL:
            s.kill(V, [victim])
        began, submit = time.monotonic(), s.spawn("submit", "operator", "submit", proposal)
        if not CONTROL:
            time.sleep(float(os.environ.get("KILL_AFTER", 0.3)))
            s.kill(V, [victim])
        status, took = submit.wait(60), time.monotonic() - began
        if status == 0:
            raise SetupFailed("the conversion ended before the kill")
        before = versions()
        s.start(V, [victim])
        time.sleep(10)
        return status == 4, f"submit exited with {status} after {took:.0f} s: {s.log('submit').strip()!r}; versions were {before}, and {versions()} once the replica was back"


judge(case)
```
