"""Reads Borsh, and the numbers in a record."""

from collections.abc import Callable
from typing import TypeVar

from ..errors import FalseAnswer

Item = TypeVar("Item")


def require(holds: object, otherwise: str) -> None:
    if not holds:
        raise FalseAnswer(otherwise)


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data, self.at = data, 0

    @property
    def is_done(self) -> bool:
        return self.at == len(self.data)

    def take(self, count: int) -> bytes:
        start, self.at = self.at, self.at + count
        require(self.at <= len(self.data), "it is cut short")
        return self.data[start : self.at]

    def since(self, start: int) -> bytes:
        return self.data[start : self.at]

    def unsigned(self, size: int) -> int:
        return int.from_bytes(self.take(size), "little")

    def signed(self, size: int) -> int:
        return int.from_bytes(self.take(size), "little", signed=True)

    def flag(self) -> bool:
        require((byte := self.unsigned(1)) < 2, "a flag is neither 0 nor 1")
        return byte == 1

    def counted(self) -> bytes:
        return self.take(self.unsigned(4))

    def optional(self, read: Callable[[], Item]) -> Item | None:
        return read() if self.flag() else None

    def each(self, read: Callable[[], Item]) -> list[Item]:
        return [read() for _ in range(self.unsigned(4))]

    def keys(self) -> tuple[bytes, ...]:
        return tuple(self.take(32) for _ in range(5))

    def finish(self) -> None:
        require(self.is_done, "bytes follow its end")


def numbers_in(data: bytes) -> list[int]:
    numbers, at = [], 0
    while at < len(data):
        start, at = at + 1, at + 1 + data[at]
        require(at - start <= 16 and at <= len(data), "a record's number is malformed")
        numbers.append(int.from_bytes(data[start:at], "little", signed=True))
    return numbers
