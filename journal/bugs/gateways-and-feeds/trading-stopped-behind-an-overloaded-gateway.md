# Trading stopped for 20 s behind an overloaded gateway (not reproduced)

**Found by:** the [checks of 0.3.0](../../checks-of-0.3.0.md), on a full machine.

**The attempt to repeat it:** A release build of `53230149` got 45,000 orders a second through a gateway for 70 s. The venue's five replicas shared one core, and the machine's load average was about 60 on 32 cores.
In that one run, every 5 s after the first had 5,000 to 8,500 trades a second.

**Cause:** Not known. [A leader that outran its followers](../overload/leader-outruns-its-followers.md) could explain it, and that is fixed.
