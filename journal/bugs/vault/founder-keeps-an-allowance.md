# A founder kept an allowance on the reserve

**Found by** an independent test of the vault, on anvil. Between the reserve's deployment and its roles, the founder had it approve the founder's own address. Every check passed a month later, and the founder then took all 10,000 tokens. Operators could do the same after a notice that nothing reported.

**Cause.** Inspection went by the reserve's present roles. An AccessManager logs nothing for a call with no delay, and an admin's request to a token was ignored.

**Fix.** Inspection covers [all that happened](../../in-force-and-wanted.md#what-outlasts-a-role): the blocks of the founding, whose first admin must have sent the deployment itself, the tokens' `Approval` logs, every request, and the first owners of the float.

**What is left.** A founder whose account had delegated code before the deployment can call the reserve with no transaction of its own. That is seen only in the token's logs, so a token that grants a power and logs nothing would hide it.

**Test.** `a_founder_who_uses_the_reserve_before_it_has_roles_gets_no_deposit`, `operators_who_have_the_reserve_call_a_token_get_no_deposit` and `a_float_that_its_founder_owned_first_gets_no_deposit`.
