"""A gateway's dictionaries, and what their calls answer."""

import os
import uuid
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Generic, Literal, Self, TypeVar

import pyarrow as pa

from ._calls import Caller, new_client
from ._errors import Refused
from ._frames import MARK, frame_of, mark_key

Table = TypeVar("Table")
_MOST_STREAMS = 4


@dataclass(frozen=True)
class Coded(Generic[Table]):
    """A table with a new column of codes, and the version that they are from."""

    table: Table
    column: str
    mark: str
    version: int
    size: int
    invalid: int

    def to_arrow(self) -> pa.Table:
        """The table with its mark where a Parquet file keeps it, for the command and Spark."""
        frame = frame_of(self.table)
        arrow = frame.to_arrow(frame.names())
        mark = {mark_key(self.column).encode(): self.mark}
        return arrow.replace_schema_metadata((arrow.schema.metadata or {}) | mark)


@dataclass(frozen=True)
class Loaded(Coded[Table]):
    load_id: str
    new: int


class Dictionary:
    """Each call takes a pyarrow, pandas or Polars table, and gives one of the same kind."""

    def __init__(self, caller: Caller, name: str) -> None:
        self._caller = caller
        self.name = name

    def load(
        self,
        table: Table,
        column: str,
        *,
        id: str | None = None,
        kind: str | None = None,
        exact: bool = False,
        max_new: int | None = None,
    ) -> Loaded[Table]:
        """Commits the column's new values as one version, and adds the column COLUMN_code."""
        load_id = str(uuid.uuid4()) if id is None else id
        request = {"op": "load", "id": load_id, "as": kind, "exact": exact, "max_new": max_new}
        coded, facts = self._code(table, column, request)
        return Loaded(**vars(coded), load_id=load_id, new=int(facts[b"new"]))

    def encode(
        self,
        table: Table,
        column: str,
        *,
        version: int | None = None,
        missing: Literal["error", "null"] = "error",
        kind: str | None = None,
    ) -> Coded[Table]:
        """Adds the column COLUMN_code, and changes nothing in the dictionary."""
        request = {"op": "encode", "version": version, "missing": missing, "as": kind}
        return self._code(table, column, request)[0]

    def decode(
        self,
        table: Table,
        column: str,
        *,
        mark: str | None = None,
        assume_same: bool = False,
        version: int | None = None,
        binary: bool = False,
    ) -> Table:
        """Adds the column COLUMN_value. Codes with no mark need `assume_same`."""
        name = f"{column}_value"
        codes = _column_of(table, column, name)
        if mark is None and not assume_same and not _has_mark(codes):
            raise Refused(
                f"The codes of {column!r} have no mark, so they may be from another dictionary or"
                " history. Give the mark= that came with them or, if you know that they are this"
                " one's, assume_same=True."
            )
        request = {"op": "decode", MARK: mark, "version": version, "binary": binary}
        return _with_answer(table, name, self._call(request, codes))

    def _code(
        self, table: Table, column: str, request: Mapping[str, object]
    ) -> tuple[Coded[Table], Mapping[bytes, bytes]]:
        name = f"{column}_code"
        answer = self._call(request, _column_of(table, column, name))
        facts = answer.schema.metadata
        coded = Coded(
            _with_answer(table, name, answer),
            name,
            mark=answer.field(0).metadata[MARK.encode()].decode(),
            version=int(facts[b"version"]),
            size=int(facts[b"size"]),
            invalid=int(facts[b"invalid"]),
        )
        return coded, facts

    def _call(self, request: Mapping[str, object], column: pa.Table) -> pa.Table:
        return self._caller.call({**request, "dictionary": self.name}, column)


def _column_of(table: object, column: str, new_name: str) -> pa.Table:
    frame = frame_of(table)
    if frame.names().count(column) != 1:
        raise Refused(f"The table needs one column {column!r}, and has {frame.names()}.")
    if new_name in frame.names():
        raise Refused(f"The table has a column {new_name!r} already. Rename or drop it.")
    try:
        arrow = frame.to_arrow([column])
        field = arrow.field(0).with_type(_plain(arrow.field(0).type))
        chunks = [_spelled_out(chunk, field.type) for chunk in arrow.column(0).chunks]
    except (pa.ArrowException, OverflowError, TypeError, UnicodeError) as failure:
        raise Refused(f"The column {column!r} has no one type of Arrow's: {failure}") from None
    return arrow.set_column(0, field, pa.chunked_array(chunks, field.type))


def _spelled_out(cells: pa.Array, plain: pa.DataType) -> pa.Array:
    if pa.types.is_dictionary(cells.type):
        return _spelled_out(cells.dictionary, plain).take(cells.indices)
    return cells.cast(plain)


def _plain(kind: pa.DataType) -> pa.DataType:
    """A type whose slices hold only their own values, so that batches can be kept small."""
    if pa.types.is_dictionary(kind):
        # Spelled out, few categories can take more than the 2 GiB of the narrow types.
        values = _plain(kind.value_type)
        if pa.types.is_string(values):
            return pa.large_string()
        return pa.large_binary() if pa.types.is_binary(values) else values
    if pa.types.is_string_view(kind):
        return pa.large_string()
    return pa.large_binary() if pa.types.is_binary_view(kind) else kind


def _has_mark(codes: pa.Table) -> bool:
    field = codes.field(0)
    in_table = mark_key(field.name).encode() in (codes.schema.metadata or {})
    return in_table or MARK.encode() in (field.metadata or {})


def _with_answer(table: Table, name: str, answer: pa.Table) -> Table:
    wider: Table = frame_of(table).plus(answer.field(0).with_name(name), answer.column(0))
    return wider


class Gateway:
    """A few connections, which threads may share."""

    def __init__(self, caller: Caller) -> None:
        self._caller = caller

    def dictionary(self, name: str) -> Dictionary:
        return Dictionary(self._caller, name)

    def close(self) -> None:
        self._caller.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *failure: object) -> None:
        self.close()


def connect(
    url: str = "grpc://127.0.0.1:8815",
    *,
    credential: str | os.PathLike[str] | None = None,
    retry_seconds: float = 60,
    streams: int = _MOST_STREAMS,
) -> Gateway:
    """Calls that find the gateway or its cluster away are tried again for `retry_seconds`.

    A large call is spread over `streams` connections.
    """
    if (credential is not None) != url.startswith("grpc+tls://"):
        raise ValueError("A credential and an address that starts with grpc+tls:// go together.")
    if not 1 <= streams <= _MOST_STREAMS:
        raise ValueError(f"streams must be from 1 to {_MOST_STREAMS}.")
    pem = None if credential is None else Path(credential).read_bytes()
    return Gateway(Caller([new_client(url, pem) for _ in range(streams)], retry_seconds))
