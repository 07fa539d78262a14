"""What a proven read states of an account's credit, and how recent it is."""

import json
import subprocess
from unittest.mock import patch

from conftest import PROGRAM, eventually, running_cluster
from stand_in import BOB
from test_proofs import DEPLOYMENT, VECTORS
from tidewater import Client
from tidewater.proofs import reads
from tidewater.proofs.reader import Reader
from tidewater.proofs.statement import Check
from tidewater.proofs.valuation import UNMEASURED, Valuation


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
            command = [
                PROGRAM,
                "backing",
                "--json",
                "--account",
                key.public,
                "--deployment",
                cluster.folder / "deployment.toml",
            ]
            # On a busy machine the verdict, and so the status, may be `unproven`.
            stated = json.loads(
                subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
            )["account"]
        assert (account.credit, account.equity, stated["credit"]) == (None, None, None)
        assert account.credit_bounds == account.equity_bounds == (sure, sure + claim.credit)
        assert sure < margin.equity < sure + claim.credit


def test_after_a_power_cut_credit_is_withheld_only_if_the_venue_withholds_it():
    vector = next(it for it in VECTORS["statements"] if it["report"] and it["report"]["account"])
    check = Check(Reader(bytes.fromhex(vector["bytes"])), DEPLOYMENT)

    def credit():
        return Valuation(check.venue, DEPLOYMENT).account(check.owner, check.records).credit

    before = credit()
    for link in check.venue.links:
        link.upper += UNMEASURED
    assert credit() == before > 0
    for asset in check.venue.assets:
        asset.credit = 0
    assert credit() == 0


def test_a_state_that_grew_too_old_on_its_way_is_asked_for_again(cluster, monkeypatch):
    reader = cluster.client(deployment=cluster.folder / "deployment.toml", proof_age_max="2m")
    real_get, real_now, asked = reads.ProvenReads._get, reads._now, []

    async def get(self, path):
        asked.append(path)
        return await real_get(self, path)

    monkeypatch.setattr(reads.ProvenReads, "_get", get)
    monkeypatch.setattr(reads, "_now", lambda: real_now() + (len(asked) == 1) * 121 * 10**6)
    assert reader.proven_account(BOB).value.equity == 0
