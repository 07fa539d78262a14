"""A path to a gateway with the delay and the speed of a far one, which counts what crosses it."""

import asyncio
import re
import socket
import threading
import time
from contextlib import contextmanager, suppress
from dataclasses import dataclass

ROUND_TRIP_SECONDS = 0.08
BYTES_PER_SECOND = 5e6 / 8
REQUEST = re.compile(rb"(?:GET|POST) (/\S*) HTTP/1\.1\r\n")


@dataclass
class Traffic:
    """The paths of the HTTP requests that were made, and the bytes that came back."""

    requests: list[str]
    bytes: int = 0


class Path:
    """A TCP proxy on loopback. All its connections share its speed."""

    def __init__(self, address):
        self.total, self._free_at = Traffic([]), 0.0
        self._port, self._loop = int(address.rsplit(":", 1)[1]), asyncio.new_event_loop()
        self._server = self._loop.run_until_complete(
            asyncio.start_server(self._serve, "127.0.0.1", 0)
        )
        self.address = f"127.0.0.1:{self._server.sockets[0].getsockname()[1]}"
        self.url = f"http://{self.address}"
        self._thread = threading.Thread(target=self._loop.run_forever)
        self._thread.start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        async def stop():
            self._server.close()
            while others := asyncio.all_tasks() - {asyncio.current_task()}:
                for it in others:
                    it.cancel()
                await asyncio.wait(others)

        asyncio.run_coroutine_threadsafe(stop(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    @contextmanager
    def counting(self):
        """What crosses within the block, once that has ended."""
        requests, before, traffic = len(self.total.requests), self.total.bytes, Traffic([])
        yield traffic
        traffic.requests, traffic.bytes = self.total.requests[requests:], self.total.bytes - before

    async def _serve(self, reader, writer):
        with socket.socket() as plug, suppress(OSError, asyncio.CancelledError):
            # A large buffer would take a whole answer from the gateway at once.
            plug.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
            plug.setblocking(False)
            await self._loop.sock_connect(plug, ("127.0.0.1", self._port))
            far_reader, far_writer = await asyncio.open_connection(sock=plug.dup())
            ways = [self._carry(reader, far_writer, False), self._carry(far_reader, writer, True)]
            tasks = [asyncio.create_task(it) for it in ways]
            try:
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            finally:
                far_writer.close()
        writer.close()

    async def _carry(self, reader, writer, is_answer):
        on_the_way = asyncio.Queue()

        async def deliver():
            with suppress(OSError):
                while (item := await on_the_way.get())[1]:
                    await asyncio.sleep(item[0] - time.monotonic())
                    writer.write(item[1])
                    await writer.drain()

        delivering = asyncio.create_task(deliver())
        with suppress(OSError):
            while not delivering.done() and (chunk := await reader.read(16 << 10)):
                if is_answer:
                    self.total.bytes += len(chunk)
                    began = max(self._free_at, time.monotonic() - 0.02)
                    self._free_at = began + len(chunk) / BYTES_PER_SECOND
                    await asyncio.sleep(self._free_at - time.monotonic())
                else:
                    self.total.requests += [it.decode() for it in REQUEST.findall(chunk)]
                on_the_way.put_nowait((time.monotonic() + ROUND_TRIP_SECONDS / 2, chunk))
        on_the_way.put_nowait((0, b""))
        await delivering
