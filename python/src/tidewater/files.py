"""Writing a file whole or not at all, so that it outlasts a power cut."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import BinaryIO


@contextmanager
def whole_file(path: str | os.PathLike[str], *, mode: int, replace: bool) -> Iterator[BinaryIO]:
    """A draft that takes the name `path` if the block ends well, over another only if `replace`."""
    folder = Path(path).parent
    with TemporaryDirectory(dir=folder) as drafts:
        draft = Path(drafts, "draft")
        with open(draft, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            yield file
            file.flush()
            os.fsync(file.fileno())
        if replace:
            draft.replace(path)
        else:
            os.link(draft, path)
    if os.name == "posix":
        descriptor = os.open(folder, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
