# A long `price_age_max` stops every replica, or a gateway

**Found by** an independent test of 0.5.0, script `money/a-long-price-age-stops-every-replica`, and `money/what-if-with-a-long-price-age-stops-the-gateway`.

**How it showed.** With 300,000 years, the next suspect price stopped the venue. A stranger's what-if with the same terms stopped the gateway.

**Cause.** The term had no upper bound, and twice it overflowed. What-ifs ran the rules inside the gateway, where a panic ends the process.

**Fix.** The sum saturates in every version, and from version 7 each term has both bounds. A what-if runs in a child process, so no bug in the rules can end its gateway. A stop now logs its block, and an overflow names its caller.

**Cost.** A preview still runs in its replica, since it reads the live state and a copy would take seconds. It runs only what a command would, and the search previews every command.

**Test.** `each_term_has_an_upper_bound`, and `a_what_if_that_aborts_is_refused_and_its_gateway_answers_the_next`.
