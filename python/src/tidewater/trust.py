"""What a client starts from: the deployment file, or a choice to take its gateways' word."""

import os
import re
from contextlib import suppress
from functools import partial

import aiohttp

from .deployment import Deployment, DeploymentFile
from .errors import FalseAnswer, Refused
from .fingerprints import with_listings
from .loops import SharedReads
from .transport import NO_ANSWER, Incomplete, Transport, json_reader, read_json


class Trust:
    def __init__(
        self,
        transport: Transport,
        deployment: str | os.PathLike[str] | None,
        trusts_gateway: bool | None,
    ) -> None:
        """`deployment` is the path of the file, its fingerprint, or only the deployment's id."""
        self._transport, self._shared = transport, SharedReads()
        self._id: str | None = None
        self._fingerprint: str | None = None
        self._file: DeploymentFile | None = None
        self._gateways_copy: Deployment | None = None
        if deployment is None:
            deployment = os.environ.get("TIDEWATER_DEPLOYMENT") or None
        if isinstance(deployment, str) and re.fullmatch("[0-9a-fA-F]{32}", deployment):
            self._id = deployment
        elif isinstance(deployment, str) and re.fullmatch("[0-9a-fA-F]{64}", deployment.strip()):
            self._fingerprint = deployment.strip()
        elif deployment is not None:
            self._file = DeploymentFile.at(deployment)

        self.is_pinned = deployment is not None
        self.has_keys = bool(self._file or self._fingerprint)
        if trusts_gateway is None:
            trusts_gateway = not self.has_keys and os.environ.get("TIDEWATER_TRUSTS_GATEWAY") == "1"
        self.trusts_gateway = trusts_gateway
        if not trusts_gateway and not self.has_keys:
            raise ValueError(
                "the client needs the deployment to check a gateway's answers. Set"
                " TIDEWATER_DEPLOYMENT, or pass `deployment`, as the path of deployment.toml or its"
                " fingerprint. To take the word of a gateway that you run, set"
                " TIDEWATER_TRUSTS_GATEWAY=1 or pass `trusts_gateway=True`"
            )

    async def file(self) -> DeploymentFile | None:
        """The file that the client was given. One that a fingerprint names is fetched first."""
        if self._fingerprint and not self._file:
            await self._shared.refresh("file", lambda: not self._file, self._fetch_file)
        return self._file

    async def deployment(self) -> Deployment:
        """The file, or else a trusted gateway's copy."""
        if file := await self.file():
            return file.deployment

        async def read() -> None:
            parse = Deployment.model_validate
            self._gateways_copy = await self._transport.json("/v1/deployment", "ledger", parse)

        await self._shared.refresh("copy", lambda: self._gateways_copy is None, read)
        assert self._gateways_copy is not None
        return self._gateways_copy

    async def deployment_id(self) -> str:
        return self._id or (await self.deployment()).id

    async def _fetch_file(self) -> None:
        async def read(url: str, response: aiohttp.ClientResponse) -> DeploymentFile | None:
            copy = await read_json(response, "ledger")
            if file := with_fingerprint(copy):
                return file
            # The gateway's file may be from before the listings that the fingerprint covers.
            with suppress(Refused, LookupError, TypeError, *NO_ANSWER):
                listed = await self._transport.once(url, "/v1/listings", json_reader("value", dict))
                if file := with_fingerprint(with_listings(copy, listed["value"])):
                    return file
            raise Incomplete(None, extent=0)

        with_fingerprint = partial(DeploymentFile.with_fingerprint, self._fingerprint or "")
        if (file := await self._transport.call("/v1/deployment", read)) is None:
            raise FalseAnswer(
                f"no gateway has a deployment file with the fingerprint {self._fingerprint};"
                " if a replica has been replaced, ask the operators for the new one"
            )
        self._file = file
