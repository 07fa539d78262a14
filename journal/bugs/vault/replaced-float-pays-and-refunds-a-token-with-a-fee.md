# A replaced float pays a token with a fee, and the ledger refunds it too

**Found by** an independent test of the vault's fixes.

**How it showed.** A token logged a fee of 0.1% and the rest as two transfers. A withdrawal of 100 was signed for the old float, which paid it after the change. The payee got 99.9, and the owner got the 100 units back. The old float's tokens count as lost by then, so the books stayed level.

**Cause.** For a replaced float, `Reader::transfer` wanted one log of the whole amount to the payee, since thieves can make that float log anything. But being replaced says nothing about that, and neither does being in force. `TestToken` logs the amount before its fee, so no test saw it.

**Fix.** The whole amount is asked only in a block in which [other code could have logged the payment](../../a-floats-word.md), whether or not the float is replaced. Adding up the transfers would have let thieves call nearly all of a payment a fee.

**Test.** `a_replaced_floats_payment_of_a_token_that_logs_a_fee_is_not_refunded` and `a_tampered_floats_payment_with_a_fee_counts_unless_other_code_could_have_logged_it`.

**Script.** It ran on real processes, with helpers for starting a cluster that are not kept.

```text
"""No thief. The token's issuer switches on a fee of 0.1%, logged as USDT's is. A withdrawal is signed for the old float while the carrier is down,
and the old float pays it after `since`, as vault.md says. It must not be refunded too. With CONTROL=1 there is no fee.
"""

from kit import *


def case():
    with Site() as site:
        shutil.copy(Path(__file__).with_name("FeeToken.sol"), site.folder)
        subprocess.run([ANVIL / "node_modules/.bin/solcjs", "--bin", "--optimize", "FeeToken.sol"], cwd=site.folder, check=True)
        site.open_vault(bytecodes={"SALT": (site.folder / "FeeToken_sol_FeeToken.bin").read_text()})
        chain, payee = site.chain, address(1)
        site.fill()
        CONTROL or chain.send(site.tokens["SALT"], chain.data("setFee(uint256)", 10))
        site.stop("carrier")
        free = site.free("SALT")
        site.withdraw("SALT", 100, payee)
        until(lambda: any(len(it.endorsements) == 5 for it in site.gate().slots), what="signatures")
        since = chain.number() + 30
        site.must("vault", "new-float", "--since", since, "--wallet", "keys/founder.key", "--contracts", ANVIL / "node_modules")
        site.start_servers(), site.stop("carrier")
        site.must("vault", "apply", "--wallet", "keys/operators.key")
        until(lambda: site.read_block() > since, 90, "the new float's first block")
        site.start_carrier()
        within(15, lambda: site.tokens_of("SALT", payee))
        chain.blocks(2), site.caught_up()
        say(site.cli("statement", "--collateral", site.trader).stdout[-600:])
        paid, lost = site.tokens_of("SALT", payee), free - site.free("SALT")
        return paid > lost, f"a withdrawal of 100 paid {paid:f}, and its owner is {lost} poorer"


judge(case)
```
