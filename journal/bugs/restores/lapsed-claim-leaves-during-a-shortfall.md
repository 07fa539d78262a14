# A lapsed claim went home during a shortfall

**Found by.** The design of the hold on withdrawals.

**How it showed.** A lien was returned as its claim lapsed, while releases were refused. Its owner could then not be charged.

**Cause.** Only releases and payouts asked about shortfalls.

**Fix.** While withdrawals are held, lapsed claims on open links stay, and a charge is seized from them. A closed link carries no drop, and its repair claims the lien again. The audit checks the same.

**Cost.** Such a lien stays locked for up to one more seizure window, and a retirement waits too. It still ends at its expiry, which the venue has no power to move.

**Test.** `a_lapsed_claim_stays_during_a_shortfall`, and the audit's `a_lapsed_claim_that_goes_home_during_a_shortfall_is_caught`.
