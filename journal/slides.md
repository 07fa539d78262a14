# Believing a slide sooner

**Problem.** A real fall of over a half is held as suspect, which stops closes and liquidations for a minute. **That rule stays,** because every
shorter hold that was tried let a ring take more from the fund.

**What was built.** A fall in steps of at most a third was accepted after 8 s, at its latest price, and so was a mark's recovery. The factor of ten counted from the top, and marks waited
while locked collateral had jumped or had no price. In `drills/steep-slide.toml` the market reopened after 8.3 s.

**Comparison.** `funds_results` in the money search runs each history under both rules. A cell has the change in the fund's mean result, the share of
histories in which it does worse, and its largest extra loss. The first three rows have 200 histories of each kind, and the last has 100.

| Rule | The fall lasts | It recovers | It was a wrong feed |
| --- | --- | --- | --- |
| Only marks are believed early, whatever collateral does | −$1,451; 14%; $43,534 | +$2,623; 21%; $24,418 | +$3,999; 18%; $27,587 |
| Collateral too, and the fund and the pools sell nothing for a minute | +$445; 5%; $8,228 | +$4,040; 14%; $9,538 | +$5,578; 16%; $14,069 |
| The fund also takes nothing over, and leaves its position where the price became suspect | +$13,263; 1%; $5,090 | −$14,790; 67%; $106,283 | −$10,868; 67%; $97,569 |
| The same, if the ring bids for the fund's position whenever that pays, under either rule | +$10,994; 0%; none | −$2,028; 32%; $103,233 | −$146; 42%; $93,842 |

The second row looked safe, and was not. Two keys could open a thin short at a wrong low mark, and leave the fund to ride it back up: $99,000 of a fund of a million in 20 s.
The search had opened nothing at the bottom, and does in the last two rows. The fund's long could also be deleveraged there.
Closing both gaps makes the fund realise a loss in every dip that it would otherwise sit out.

The fund does gain when the fall lasts, so the shorter hold may suit a venue whose fund takes nothing over. The rule is in `eb0f3068`, and the switches in `50677148` and `6e730350`.
