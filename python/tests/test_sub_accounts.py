"""Sub-accounts, against a real cluster."""

import pytest

from conftest import Cluster, eventually, patiently
from tidewater import Refused, orders, sub_account_key

PARENT = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"


def test_keys_are_those_of_the_signing_vectors() -> None:
    assert sub_account_key(PARENT, 1) == PARENT[:40] + "7375626163630001ffff0000"
    assert sub_account_key(PARENT, market=2) == PARENT[:40] + "737562616363000000020007"
    with pytest.raises(ValueError, match="0 to 65535"):
        sub_account_key(PARENT, 65_536)


def test_a_parent_funds_a_sub_account_and_moves_its_collateral(cluster: Cluster) -> None:
    key, parent = cluster.trader(free=500)
    names = [sub_account_key(key.public, market=1), sub_account_key(key.public, 1)]
    isolated, first = (cluster.client(key, account=name) for name in names)
    first.wait_for_credit(lien := first.lock("SALT", 500, "24h"))
    first.move_collateral(lien.id, names[0], 200, life="24h")
    eventually(lambda: [it.amount for it in isolated.account().claims] == [200])
    assert parent.sub_accounts() == names

    bid = orders.place(0, "buy", 1, 96)
    with pytest.raises(Refused, match="isolated"):
        patiently(isolated.order, bid)
    patiently(first.order, bid)
    assert (len(first.account().orders), parent.account().orders) == (1, [])
    patiently(first.order, orders.cancel_all())
    with pytest.raises(Refused) as refused:
        patiently(first.transfer_cash, names[0], 5)
    assert refused.value.code == "cash_short"
    assert patiently(first.release, lien.id) == 300
