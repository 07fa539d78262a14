"""A proof states no credit that the venue may not give."""

from unittest.mock import patch

from conftest import eventually, running_cluster
from tidewater import Client


def test_in_a_doubt_only_the_bounds_of_credit_and_equity_are_proven(tmp_path_factory):
    real = Client.report

    def report_a_fall(client, prices):
        real(client, prices | {"FERRO": "0.05"})

    with running_cluster(tmp_path_factory) as cluster:
        cluster.propose("terms", "price_age_max=60s")
        key, client = cluster.trader(locked=100)
        reader = cluster.client(
            key, deployment=cluster.folder / "deployment.toml", proof_age_max="2m"
        )

        def proven():
            return reader.proven_account(since=client.collateral().ledgers[0].at.stamp).value

        sure = client.margin().credit
        with patch.object(Client, "report", report_a_fall):
            eventually(lambda: not client.listings().assets[client.asset("FERRO").id].fresh)
            assert (proven().equity, proven().equity_bounds) == (sure, (sure, sure))
            cluster.mint("FERRO", key, 1_000)
            claim = client.wait_for_credit(client.lock("FERRO", 1_000, "24h"))
            account, margin = proven(), client.margin()
        assert (account.credit, account.equity) == (None, None)
        assert account.credit_bounds == account.equity_bounds == (sure, sure + claim.credit)
        assert sure < margin.equity < sure + claim.credit
