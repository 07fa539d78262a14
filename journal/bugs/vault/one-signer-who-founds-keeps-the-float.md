# A founder with one signer's key kept the float

**Found by** an independent test of [the first fix](founder-keeps-an-allowance.md). The founder made the Safe with the true owners and a threshold of one, planted a module that no list shows, and raised the threshold. Every check passed, and it then took the float.

**Cause.** The float's past was read only if owners who had left could have acted alone.

**Fix.** It is read unless the float began with today's signers and at least today's threshold.

**Cost.** Once a chain key has been replaced, `deposit`, `vault show` and a guardian's start search all of the float's transactions.

**Test.** `a_float_that_its_founder_owned_first_gets_no_deposit`.
