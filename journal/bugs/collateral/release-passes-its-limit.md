# A release seized a little more than its limit

**Found by.** The independent check of the core, script `release-passes-seize-max`.

**How it showed.** A limit of $10.09 let $10.14 go.

**Cause.** The limit was compared with the debt, and the units that pay it round up.

**Fix.** It is compared with the seizures' value too, and the refusal gives that.

**Cost.** A limit of exactly the debt may be refused.

**What failed on the way.** Nothing.

**Test.** `rounding_up_to_a_whole_unit_takes_no_release_past_its_limit`.
