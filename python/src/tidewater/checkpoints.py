"""Verifies a ledger's checkpoints, which three replicas sign and so no gateway can forge."""

from collections.abc import Sequence

from nacl.signing import VerifyKey

from .encoding import checkpoint_bytes
from .values import Json

QUORUM = 3


def verified(
    certificate: Json, handovers: Sequence[Json], keys: Sequence[str], deployment: str, source: int
) -> Json:
    """The checkpoint, if `source` signed it with its first `keys` or their successors.

    Otherwise this raises `ValueError`, or `BadSignatureError`.
    """

    def require_final(certificate: Json, keys: Sequence[str]) -> Json:
        checkpoint: Json = certificate["checkpoint"]
        signatures = {it["replica"]: it["signature"] for it in certificate["attestations"]}
        seats = [seat for seat in range(len(keys)) if seat in signatures]
        if (checkpoint["deployment"], checkpoint["source"]) != (deployment, source):
            raise ValueError("it is another ledger's")
        if len(seats) != QUORUM or seats != [it["replica"] for it in certificate["attestations"]]:
            raise ValueError("it has no quorum")
        for seat in seats:
            signature = bytes.fromhex(signatures[seat])
            VerifyKey(bytes.fromhex(keys[seat])).verify(checkpoint_bytes(checkpoint), signature)
        return checkpoint

    by_epoch = {it["checkpoint"]["epoch"]: it for it in handovers}
    for epoch in range(certificate["checkpoint"]["epoch"]):
        if epoch not in by_epoch:
            raise ValueError(f"no handover leads on from epoch {epoch}")
        keys = require_final(by_epoch[epoch], keys)["next_keys"] or []
    return require_final(certificate, keys)
