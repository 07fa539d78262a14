"""The processes that the checker starts itself, and their folders. It signals no others."""

import asyncio
import contextlib
import hashlib
import os
import shutil
import signal
import socket
from pathlib import Path

from checker.plan import LEDGERS
from checker.signing import Key

REPLICAS = [f"{ledger}-{seat}" for ledger in LEDGERS for seat in range(5)]
OBSERVERS = [f"{ledger}-observer-{number}" for ledger in LEDGERS for number in range(2)]


class Site:
    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder = program, folder
        self.cluster = folder / "cluster"
        self._environment = os.environ | {
            "TIDEWATER_DEPLOYMENT": str(self.cluster / "deployment.toml")
        }
        self._running: dict[str, asyncio.subprocess.Process] = {}
        addresses = [_free_address() for _ in range(2)]
        #: The first keeps the history.
        self.gateways = [f"http://{address}" for address in addresses]
        self._arguments = {
            "relay": ["relay"],
            "gateway-0": ["gateway", "--http", addresses[0], "--history", "--data", "history"],
            "gateway-1": ["gateway", "--http", addresses[1]],
        }
        for name in REPLICAS + OBSERVERS:
            ledger, *_, seat = name.split("-")
            role = ["replica", "--replica", seat] if name in REPLICAS else ["observer"]
            folders = ["--keys", f"cluster/keys/{name}", "--data", f"cluster/data/{name}"]
            self._arguments[name] = [*role, "--ledger", ledger, *folders]

    def key(self, name: str) -> Key:
        return Key.read(self.cluster / "keys" / f"{name}.key")

    async def spawn(self, *arguments: str, output: int) -> asyncio.subprocess.Process:
        return await asyncio.create_subprocess_exec(
            self.program,
            *arguments,
            cwd=self.folder,
            env=self._environment,
            stdin=asyncio.subprocess.DEVNULL,
            stdout=output,
            stderr=output,
        )

    async def start(self, *names: str) -> None:
        for name in names:
            if name not in self._running:
                with (self.folder / f"{name}.log").open("a") as log:
                    process = await self.spawn(*self._arguments[name], output=log.fileno())
                self._running[name] = process

    async def kill(self, *names: str) -> list[str]:
        """Returns those that had already died, unasked."""
        victims = {name: self._running.pop(name) for name in names if name in self._running}
        dead = [name for name, process in victims.items() if process.returncode is not None]
        for process in victims.values():
            with contextlib.suppress(ProcessLookupError):
                process.kill()
        await asyncio.gather(*(process.wait() for process in victims.values()))
        return dead

    async def drain(self, name: str) -> int:
        """Asks a process to stop, and returns its exit status."""
        self.pause(name, False)
        with contextlib.suppress(ProcessLookupError):
            self._running[name].terminate()
        status = await self._running[name].wait()
        del self._running[name]
        return status

    def pause(self, name: str, paused: bool) -> None:
        if name in self._running:
            with contextlib.suppress(ProcessLookupError):
                self._running[name].send_signal(signal.SIGSTOP if paused else signal.SIGCONT)

    async def close(self) -> list[str]:
        dead = await self.kill(*self._running)
        self.forget_witnesses()
        return dead

    async def list_market(self, name: str) -> None:
        """Has three of the venue's operators list a market, as docs/runbook.md describes."""
        keys = [f"--key=cluster/keys/operator-tidewater-{n}.key" for n in range(3)]
        for arguments in (
            ["propose", "--ledger=tidewater", keys[0], "--out=change.json", "list-market", name],
            ["sign", "change.json", keys[1]],
            ["sign", "change.json", keys[2]],
            ["submit", "change.json"],
        ):
            process = await self.spawn("operator", *arguments, output=asyncio.subprocess.PIPE)
            _, errors = await process.communicate()
            if process.returncode:
                raise RuntimeError(f"operator {arguments[0]} failed: {errors.decode()}")

    def forget_witnesses(self) -> int:
        """Does to this cluster's witnesses what a reboot would, and counts them."""
        found = 0
        for name in REPLICAS:
            digest = hashlib.sha256(bytes(self._data(name).resolve())).hexdigest()[:32]
            folder = Path(f"/dev/shm/tidewater-{os.getuid()}/{digest}")
            found += any(folder.glob("witness*"))
            shutil.rmtree(folder, ignore_errors=True)
        return found

    def copy_disk(self, name: str) -> None:
        without_records = shutil.ignore_patterns("records", "blank-*")
        shutil.copytree(self._data(name), self.folder / f"old-{name}", ignore=without_records)

    def restore_disk(self, name: str) -> None:
        self.empty_disk(name)
        (self.folder / f"old-{name}").rename(self._data(name))

    def empty_disk(self, name: str) -> None:
        shutil.rmtree(self._data(name))

    def _data(self, name: str) -> Path:
        return self.cluster / "data" / name


def _free_address() -> str:
    """On an address of its own, where no outgoing connection can take the port meanwhile."""
    host = "127." + ".".join(str(1 + byte % 254) for byte in os.urandom(3))
    with socket.create_server((host, 0)) as server:
        return f"{host}:{server.getsockname()[1]}"
