# Two legs that returned suspect came into force apart

**Found by.** An independent test of the fixes to the money rules.

**How it showed.** Both legs of a hedge fell by 52% in an outage, and their reports returned 1 s apart. A minute later the first came into force alone, and the hedger was closed as bankrupt.

**Cause.** In the block that accepted the first price, nothing had waited yet. So `turned_old` dated it anew, a minute from the other.

**Fix.** A price that is accepted and not yet in force keeps its date.

**Cost.** It waits for the other, for at most 80 s more.

**Test.** `two_legs_that_return_suspect_apart_come_into_force_together`.
