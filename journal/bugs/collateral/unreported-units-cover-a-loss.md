# Unreported units freed a sound lien, and paid for a close far from the mark

**Found by.** An independent test of liens near expiry.

**How it showed.** A trader locked collapsed FERRO 3.5 s after its feed died. Its lapsed SALT went home at once, or it closed 4.9% under the mark into its second key. The fund lost $45,114 and $27,807.

**Cause.** Such units backed no new risk, but counted in full at the worse values.

**Fix.** From version 5 their worse value is zero. They cause no last seizure for margin until their price is old, so an honest replacement costs no conversion fee.

**Cost.** A lapsed lien that they replace goes home one report later.

**Test.** The venue's `accomplices.rs`, and the audit's `losses.rs`.
