# A transfer to a mistyped key ran

**Fault.** Of 32 transfers to a key with one wrong digit, 14 ran, and their units were lost. The check only asked whether the key was a point of the curve, which half of all values are.

**Fix.** The leader also requires the prime-order subgroup, which leaves one typo in 16. People get an address with a 32-bit checksum, which any parser of keys accepts.

The check is at the leader, so no rule changes and old logs replay. It costs a scalar multiplication, so a mint's many grants keep the cheap check there, and the client checks a single one fully.
A prompt before paying an unknown key was rejected, since it would stop scripts that run on a terminal.

**Test.** `cli::nothing_goes_to_a_mistyped_key_or_address`, and those in `wire/src/address.rs`.
