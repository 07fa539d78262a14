# A halt put a waiting price in force

**Found by.** An independent test of version 5's money rules.

**How it showed.** Operators halted a market whose new mark waited for another, and a solvent hedger's leg was closed.

**Cause.** Only markets that take reports waited.

**Fix.** A halted one waits too.

**Cost.** The wait then runs its whole 10 s.

**Test.** `nor_if_its_market_is_halted_while_it_waits`.
