# A lapse freed more margin than its credit

**Found by.** The drill `short-fuse`, in CI on a busy machine.

**How it showed.** `P4 false_breach`: a close freed $0.269064 of margin for $0.142634 of lapsed credit. Four more runs of that build were clean.

**Cause.** Not traced, and the run's records were not kept. The venue and the audit each keep a margin to free, and either may be wrong. One suspect is the audit's `clear_covered_lapses`, if it forgets a carry that the venue keeps.

**Fix.** None yet.

**Test.** None yet.
