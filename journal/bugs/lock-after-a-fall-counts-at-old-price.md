# Collateral that was locked after it collapsed counted at its old price

**Found by.** The independent check of the core's version 3, by reading. The check of the last seizure's fix then showed it with the script
`last-seizure-still-buys-collapsed-asset`.

**How it showed.** While FERRO was suspect at 0.05, a trader locked 100,000 of it. That held off liquidation as $160,000, and a lapsed lien
paid $1,000 of debt with $51 of it. In the script, the last seizure bought such units as margin, and two partners made $1,622 from the fund.

**Cause.** The old price protects holders from a wrong report, and it was given to units that were bought after the report too.

**Fix.** The venue remembers what an account held when it first locks during a doubt. Units beyond that count once, at the reported price if
that is lower, and are seized at it. With no fall reported, they pay no margin.

**Cost.** If the reporters are wrong, a top-up in that asset helps little, and one that lapses with a debt is seized too cheaply. Bankruptcy
still goes by the old price, so the fund bears a jump in marks past such an account's real worth. With no reports at all, they still pay
debts at the old price. The audit accepts any price between the two.

**What failed on the way.** Returning such locks, or holding them back until the doubt ends, would have cost honest traders their rescue in
a real crash. Marking the new units, and not counting the old, would have closed a trader who only replaced a lien.

**Test.** The tests in crates/rules/venue/tests/venue/falls.rs. The one for a jump is expected to fail.
