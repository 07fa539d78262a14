# A keeper with a slow clock did nothing

Found by an independent test of the clients.

**How it showed.** With its clock 7 s behind, a keeper added nothing and said that no ledger answered, even with `--clock-skew-max 1min`.

**Cause.** A proof could be dated only 5 s ahead of the machine's clock, and the warnings dropped the cause.

**Fix.** The option raises that limit. If an answer is dated over 3 s from the clock, either way, three replicas are asked, and their word ages that ledger's proofs for a minute. Warnings give the cause.

**Cost.** A proof may then be a second older than it seems. A client with a wrong clock and no way to the replicas loses a second in every six.

**Test.** `a_wrong_clock_stops_no_signed_read_or_command`.
