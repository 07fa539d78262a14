# Thieves divert every withdrawal, and nothing objects

**Found by** an independent test of the vault's fixes.

**How it showed.** With four chain keys, thieves hid a module on the float in force. It logged each withdrawal as paid and sent the tokens to them. The vault was never short, so the guardian passed each refill. They took 1,800 through a float with a target of 500, and `vault show` and `backing` exited with 0.

**Cause.** For the float in force, `Reader::transfer` counted any transfer of the token as the payment, to anyone. That is right only while the float runs the published code, and nothing checked that it always had.
A module is not even needed: a Safe can refund gas in any token, to anyone, inside an empty call that carries the redemption.

**Fix.** A float is [tampered with](../../a-floats-word.md) from its first call of a kind that signers never make. Guardians then cancel its refills at once, signers give it no payment and report its tokens as lost, and a payment counts only if the token logs it whole to the payee, or no other code can have logged it.
Guardians also pass no refill for a float whose deployment fails inspection, since its set-up could have done the same with no log.

**Test.** `a_diverted_withdrawal_is_refunded_and_the_float_gets_no_more`, `each_kind_of_tampering_stops_refills_and_payments`, `a_new_float_pays_what_a_tampered_one_was_not_given` and `a_float_that_was_deployed_with_a_way_in_gets_no_refill`.

**Script.** It ran on real processes, with helpers for starting a cluster that are not kept. Its first withdrawal is now refused as `reserve_short`. If the module is hidden just before that, the thieves get 450 once, the withdrawal stays owed, and both commands exit with 3.

```text
"""Thieves with four chain keys hide a module on the float in force, and leave its code alone. They front-run each withdrawal:
the float logs it as paid, and its tokens go to them. The vault is never short, so guardians pass each refill.

They must get no more than one float before something objects. With CONTROL=1 they take the same tokens with no forged log.
"""

from kit import *

THIEF = 9


def case():
    with Site() as site:
        site.open_vault()
        chain, payee, thief, token = site.chain, address(1), "0x" + f"{66:040x}", site.tokens["SALT"]
        code = deploy_thief(site)
        site.fill()
        as_safe(site, site.float, range(4), code, chain.data("hide(address)", chain.accounts[THIEF]), operation=1)
        site.caught_up()
        free, seen, raw = site.free("SALT"), set(), 450 * 10**6
        for turn in range(4):
            with chain.mining:  # As between two of Ethereum's blocks.
                site.withdraw("SALT", 450, payee)
                it = until(lambda: next((it for it in site.gate().slots if it.purpose.type == "pay"), None), what="a slot").purpose.redemption
                memo = int(it.id).to_bytes(8, "little") + bytes.fromhex(site.trader) + int(it.asset).to_bytes(2, "little") + raw.to_bytes(8, "little")
                memo += len(payee).to_bytes(4, "little") + payee.encode()
                call = chain.data("transfer(address,uint256)", payee, raw) + memo + len(memo).to_bytes(2, "big")
                inner = (code, 0, chain.data("divert(address,uint256,bytes)", token, raw, encode(token, 0, call, 0, 0, 0, 0, 0, 0, b"", b"")), 1)
                if CONTROL:
                    inner = (token, 0, chain.data("transfer(address,uint256)", thief, raw), 0)
                data = chain.data("execTransactionFromModule(address,uint256,bytes,uint8)", *inner)
                fee = hex(10**12)
                chain.rpc("eth_sendTransaction", {"from": chain.accounts[THIEF], "to": site.float, "data": "0x" + data.hex(), "gas": hex(10**6), "maxFeePerGas": fee, "maxPriorityFeePerGas": fee})
            chain.blocks(2), site.caught_up()
            within(8, site.requests), time.sleep(2)
            seen |= {f"{name}:{it}" for name in ("guardian", "signer-0", "signer-4") for it in site.problems(name)}
            shown, backing = site.cli("vault", "show").returncode, site.cli("backing", "--vault", "vault.toml").returncode
            say("taken", site.tokens_of("SALT", thief), seen, shown, backing)
            if shown or backing or turn == 3:
                break
            chain.skip(DAY)
            until(lambda: site.tokens_of("SALT", site.float) >= 450, what="a refill")
            chain.blocks(2), site.caught_up()
        taken = site.tokens_of("SALT", thief)
        return taken > 1000, (
            f"thieves took {taken:f} through a float with a target of 500; the payee has {site.tokens_of('SALT', payee):f}, its owner is {free - site.free('SALT')} poorer, "
            f"{site.gate().books[0].unpaid} is unpaid; `vault show` and `backing` exit with {shown} and {backing}; problems: {sorted(seen)}"
        )


judge(case)
```
