# A malformed state took all memory while it loaded

**Found by.** The seeded mutation test, once version 3 had changed its inputs.

**How it showed.** Decoding a state whose checksums held took over 50 GB.

**Cause.** Claims have a row for each account. One whose account had a huge number made the decoder add a row for every
number below it.

**Fix.** The venue decodes its accounts first, and refuses a claim of any other.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `no_mutated_input_breaks_any_decoder`.
