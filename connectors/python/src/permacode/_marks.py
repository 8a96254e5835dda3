"""Marks in Arrow's metadata. Programs carry that on to other codes, so each has a seal."""

import hashlib
from typing import NamedTuple, Self

import pyarrow as pa

MARK = "permacode.mark"
SEAL = "permacode.seal"


class Seal(NamedTuple):
    """The codes that a mark came with, and the kind that their values were read as."""

    digest: str
    kind: str | None

    @classmethod
    def of(cls, codes: pa.ChunkedArray, kind: str | None) -> Self:
        digest = hashlib.sha256()
        for chunk in codes.cast(pa.int64()).fill_null(0).chunks:
            if len(chunk):
                digest.update(chunk.buffers()[1].slice(8 * chunk.offset, 8 * len(chunk)))
        return cls(digest.hexdigest()[:32], kind)

    @classmethod
    def parse(cls, text: str | None) -> Self:
        digest, _, kind = (text or "").partition(":")
        return cls(digest, kind or None)

    def fits(self, codes: pa.ChunkedArray) -> bool:
        return bool(pa.types.is_integer(codes.type)) and self == self.of(codes, self.kind)

    def __str__(self) -> str:
        return f"{self.digest}:{self.kind or ''}"


def key_in_table(key: str, column: str) -> str:
    """Where a whole table's metadata keeps one column's mark or seal."""
    return f"{key}.{column}"


def note_of(column: pa.Table, key: str) -> str | None:
    """The mark or seal of a table's only column."""
    field = column.field(0)
    in_table = (column.schema.metadata or {}).get(key_in_table(key, field.name).encode())
    note: bytes | None = (field.metadata or {}).get(key.encode(), in_table)
    return None if note is None else note.decode(errors="replace")
