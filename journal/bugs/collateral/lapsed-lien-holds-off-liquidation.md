# A lapsed lien held off a liquidation while its relay lagged

**Found by.** An independent test of lagging links.

**How it showed.** With a window of 60 s and a relay 10 s behind, a slide of 16% was paid from a spare lien in its last seconds. Every seizure was late, and $4,001 went unpaid. With the brief's crash and a window of 240 s it was $17,200.

**Cause.** A lapsed claim stays while any doubtful seizure is unconfirmed. It was seized first, and that cash counted as equity until the lien might have expired.

**Fix.** Lapsed claims are [sealed](../../sealed-claims.md) once their lapse is served. They pay last, and their cash counts only when confirmed.

**Cost.** See [the decision](../../sealed-claims.md#costs).

**Test.** `a_lapsed_lien_holds_off_no_liquidation_while_the_relay_is_a_minute_behind`, `no_lag_that_is_shorter_than_the_window_leaves_a_debt_whenever_the_mark_jumps`, `only_an_outage_of_a_window_leaves_bad_debt`.
