"""A gateway's dictionaries, and what their calls answer."""

import os
import uuid
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Generic, Literal, Self, TypeVar

import pyarrow as pa
import pyarrow.compute as pc

from ._calls import Caller, new_client
from ._errors import Refused
from ._frames import Frame, frame_of
from ._marks import MARK, SEAL, Seal, key_in_table, note_of

Table = TypeVar("Table")
_MOST_STREAMS = 4
_NOT_ARROWS = (pa.ArrowException, OverflowError, TypeError, UnicodeError)
_SHAPES_OF_KINDS = {"uuid": "^[-{}0-9a-fA-F]{32,38}$", "integer": "^-?[0-9]+$"}


@dataclass(frozen=True)
class Coded(Generic[Table]):
    """A table with a new column of codes, and the version that they are from."""

    table: Table
    column: str
    mark: str
    version: int
    size: int
    invalid: int
    _seal: Seal

    def to_arrow(self) -> pa.Table:
        """The table with its mark where a Parquet file keeps it, for the command and Spark."""
        frame = frame_of(self.table)
        try:
            arrow = frame.to_arrow()
        except _NOT_ARROWS as failure:
            raise Refused(
                f"A column or the index has no one type of Arrow's: {failure}. Convert it, or leave"
                " an index out with table.reset_index(drop=True, inplace=True)."
            ) from None
        notes = arrow.schema.metadata or {}
        # pandas and Polars can change a table in place.
        if self.column in frame.names() and not frame.own_mark(self.column):
            if not self._seal.fits(arrow[self.column]):
                raise Refused(
                    f"The codes of {self.column!r} were changed after the call, so its mark may not"
                    " be theirs. Drop that column, and encode the table again."
                )
            for key, note in (MARK, self.mark), (SEAL, str(self._seal)):
                notes[key_in_table(key, self.column).encode()] = note
        return arrow.replace_schema_metadata(notes)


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
        request = {"op": "load", "id": load_id, "exact": exact, "max_new": max_new}
        coded, facts = self._code(table, column, kind, request)
        return Loaded(**vars(coded), load_id=load_id, new=int(facts[b"new"]))

    def get_or_assign(
        self,
        table: Table,
        column: str,
        *,
        kind: str | None = None,
        exact: bool = False,
        invalid: Literal["rule", "null"] = "rule",
    ) -> Coded[Table]:
        """Like `load` for up to 32,768 rows, but shares a version with other producers' calls."""
        request = {"op": "get_or_assign", "exact": exact, "invalid": invalid}
        return self._code(table, column, kind, request)[0]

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
        request = {"op": "encode", "version": version, "missing": missing}
        return self._code(table, column, kind, request)[0]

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
        """Adds the column COLUMN_value. Codes of no sure origin need `mark` or `assume_same`."""
        name = f"{column}_value"
        codes = _column_of(table, column, name)
        frame = frame_of(table)
        is_vouched_for = mark is not None or assume_same or frame.own_mark(column)
        if not is_vouched_for and note_of(codes, MARK) is None:
            raise Refused(
                f"The codes of {column!r} have no mark, so they may be from another dictionary or"
                " history. Give the mark= that came with them or, if you know that they are this"
                " one's, assume_same=True."
            )
        request = {"op": "decode", MARK: mark, "version": version, "binary": binary}
        answer = self._call(request, codes)
        if not is_vouched_for:
            self._check_carried_mark(frame, column, codes, answer)
        wider: Table = frame.plus(answer.field(0).with_name(name), answer.column(0))
        return wider

    def _check_carried_mark(
        self, frame: Frame, column: str, codes: pa.Table, decoded: pa.Table
    ) -> None:
        """A table that is joined of several has the metadata of the first, for all of its rows."""
        if codes.column(0).null_count == len(codes):
            return
        seal = Seal.parse(note_of(codes, SEAL))
        source = column.removesuffix("_code")
        if source != column and source in frame.names():
            if self._are_codes_of(_sendable(frame, source), seal.kind, codes, decoded):
                return
            doubt = f"are not all those of the values in {source!r}"
        elif seal.fits(codes.column(0)):
            return
        else:
            doubt = "are not known to be those that their mark came with"
        raise Refused(
            f"The codes of {column!r} {doubt}. Some may be from another dictionary or history,"
            " since tables and files that are joined keep only the first one's mark. Give the mark="
            " that came with them or, if you know that all are this one's, assume_same=True."
        )

    def _are_codes_of(
        self, values: pa.Table, kind: str | None, codes: pa.Table, decoded: pa.Table
    ) -> bool:
        cells, answers = values.column(0), decoded.column(0)
        # An erased value decodes to null, which names nobody.
        in_doubt = answers.is_valid()
        if cells.type in (pa.string(), pa.large_string(), pa.binary(), pa.large_binary()):
            in_doubt = pc.and_(in_doubt, pc.not_equal(cells, answers).fill_null(True))
        if not pc.any(in_doubt).as_py():
            return True
        # Only the dictionary knows which spellings are one value.
        facts = decoded.schema.metadata
        pin = {"version": int(facts[b"version"]), MARK: facts[MARK.encode()].decode()}
        cells, answers, given = (it.filter(in_doubt) for it in (cells, answers, codes.column(0)))
        for reading in [kind] if kind else [None, *_kinds_that_give(answers)]:
            request = {"op": "encode", "missing": "null", "as": reading, **pin}
            with suppress(Refused, pa.ArrowInvalid):
                # The command takes whole floats for integers, and the gateway takes no floats.
                sent = cells.cast(pa.int64()) if pa.types.is_floating(cells.type) else cells
                again = self._call(request, pa.table({"values": sent})).column(0)
                if again.equals(given.cast(again.type)):
                    return True
        return False

    def _code(
        self, table: Table, column: str, kind: str | None, request: Mapping[str, object]
    ) -> tuple[Coded[Table], Mapping[bytes, bytes]]:
        name = f"{column}_code"
        answer = self._call({**request, "as": kind}, _column_of(table, column, name))
        facts = answer.schema.metadata
        mark = answer.field(0).metadata[MARK.encode()].decode()
        seal = Seal.of(answer.column(0), kind)
        field = answer.field(0).with_name(name).with_metadata({MARK: mark, SEAL: str(seal)})
        coded = Coded(
            frame_of(table).plus(field, answer.column(0)),
            name,
            mark=mark,
            version=int(facts[b"version"]),
            size=int(facts[b"size"]),
            invalid=int(facts[b"invalid"]),
            _seal=seal,
        )
        return coded, facts

    def _call(self, request: Mapping[str, object], column: pa.Table) -> pa.Table:
        return self._caller.call({**request, "dictionary": self.name}, column)


def _kinds_that_give(decoded: pa.ChunkedArray) -> list[str]:
    """The command's files don't tell what their values were read as."""
    return [
        kind
        for kind, shape in _SHAPES_OF_KINDS.items()
        if pc.all(pc.match_substring_regex(decoded, shape)).as_py()
    ]


def _column_of(table: object, column: str, new_name: str) -> pa.Table:
    frame = frame_of(table)
    if new_name in frame.names():
        raise Refused(f"The table has a column {new_name!r} already. Rename or drop it.")
    return _sendable(frame, column)


def _sendable(frame: Frame, column: str) -> pa.Table:
    if frame.names().count(column) != 1:
        raise Refused(f"The table needs one column {column!r}, and has {frame.names()}.")
    try:
        arrow = frame.column(column)
        field = arrow.field(0).with_type(_plain(arrow.field(0).type))
        chunks = [_spelled_out(chunk, field.type) for chunk in arrow.column(0).chunks]
    except _NOT_ARROWS as failure:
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
