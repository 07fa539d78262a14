# Two sick leaders in quick succession cancel resting orders (open)

**Found by** an independent check of a record of clients' requests, in its scenario `far-leaders`.

**How it showed.** Changes of leader cancelled 4 orders and refused 17 home releases, against the promise that they do neither.

**Cause.** A leader whose client port is blocked leaves links stale for about 3 s before it is replaced. A link's makers are
[spared](sick-collateral-leader-wipes-the-book.md) for 4 s, and it wins that back at a tenth of the rate. So a second such leader within about 30 s, on either
ledger, finds the time used up.

**Fix.** None has been tried. Takers are refused while makers are spared, so more time lets a relay that comes and goes block a market for longer.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `two_sick_leaders_in_quick_succession_cost_no_maker_its_orders`, which is expected to fail.
