# A malformed state panicked while it loaded

**Found by.** The seeded mutation test, once version 3 had changed its inputs.

**How it showed.** A state whose checksums held, but with a position in a market that does not exist, ended the process.

**Cause.** The index of holders trusted the market's number.

**Fix.** Loading refuses it as invalid.

**Cost.** None.

**What failed on the way.** Nothing.

**Test.** `no_mutated_input_breaks_any_decoder`.
