# The example signer paid from another token's account

**Found by** an independent test of users' situations.

**How it showed.** After the manual's steps were repeated for a second account, the first owner's `transfer` took the money from that one. With two keys on one token, every command failed.

**Cause.** The program named no token, so `pkcs11-tool` took the first slot, and SoftHSM's have random numbers. The tool's listing ignores `--id`.

**Fix.** It takes the token's label, refuses unless exactly one token matches, and prints only the key with its id.

**Tests.** `a_key_on_softhsm_withdraws`.
