# Collateral that was locked after it collapsed counted at its old price

**Found by.** The independent check of the core's version 3, by reading. The check of the last seizure's fix then showed it with the script
`last-seizure-still-buys-collapsed-asset`.

**How it showed.** While FERRO was suspect at 0.05, a trader locked 100,000 of it. That held off liquidation as $160,000, and a lapsed lien
paid $1,000 of debt with $51 of it. In the script, the last seizure bought such units as margin, and two partners made $1,622 from the fund.

**Cause.** The old price protects holders from a wrong report, and it was given to units that were bought after the report too.

**Fix.** The venue remembers what an account held when it first locks during a doubt. Units beyond that count once against a breach, at the
reported price if that is lower. [So they do toward solvency](bankruptcy-values-a-fallen-lock-at-its-old-price.md).

**Cost.** If the reporters are wrong, a top-up in that asset helps little.

**What failed on the way.** Returning such locks, or holding them back until the doubt ends, would have cost honest traders their rescue in
a real crash. Marking the new units, and not counting the old, would have closed a trader who only replaced a lien.
Seizing them at the reported price let [a wrong report](absurd-price-seizes-a-top-up.md) take a whole top-up.

**Test.** The tests in crates/rules/venue/tests/venue/falls.rs.
