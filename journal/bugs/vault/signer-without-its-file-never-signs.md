# A signer without its checked file never signed again

**Found by** an independent test of the vault, on nodes that kept only the state that the manual asks for. Two signers got new gate keys, and no withdrawal was paid after that.

**Cause.** A signer that reads the chain again needs the balances around each old deposit, to see whether the token took a fee.

**Fix.** Where the node refuses those, it presumes that the deposit arrived whole. It saves and signs on that only if the gate's digest comes to the same, and it never reports on it.

**What is left.** If a pruned deposit did arrive short, the signer needs `--accept` or a node that has the state.

**Test.** `a_signer_that_has_lost_its_file_needs_no_old_state`.
