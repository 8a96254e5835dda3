"""The three kinds of table, as Arrow and back. pandas and Polars need not be installed."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, Protocol

import pyarrow as pa

from ._errors import Refused
from ._marks import MARK, SEAL, Seal, key_in_table

if TYPE_CHECKING:
    import pandas as pd
    import polars as pl


class Frame(Protocol):
    def names(self) -> Sequence[str]: ...

    def column(self, name: str) -> pa.Table:
        """With whatever mark and seal the table keeps for it."""

    def own_mark(self, name: str) -> str | None:
        """A mark that can't have been carried over from other codes."""

    def to_arrow(self) -> pa.Table:
        """All that is to be saved."""

    def plus(self, field: pa.Field, cells: pa.ChunkedArray) -> Any:
        """A table of the same kind with one more column. This one stays as it is."""


def frame_of(table: Any) -> Frame:
    if isinstance(table, pa.Table):
        return _Arrow(table)
    kinds = {(kind.__module__.partition(".")[0], kind.__name__) for kind in type(table).__mro__}
    if ("pandas", "DataFrame") in kinds:
        return _Pandas(table)
    if ("polars", "DataFrame") in kinds:
        return _Polars(table)
    raise TypeError(f"Give a pyarrow Table, or a DataFrame of pandas or Polars, not {type(table)}.")


@dataclass
class _Arrow:
    table: pa.Table

    def names(self) -> Sequence[str]:
        return list(self.table.column_names)

    def column(self, name: str) -> pa.Table:
        return self.table.select([name])

    def own_mark(self, name: str) -> None:
        return None

    def to_arrow(self) -> pa.Table:
        return self.table

    def plus(self, field: pa.Field, cells: pa.ChunkedArray) -> pa.Table:
        return self.table.append_column(field, cells)


@dataclass
class _Pandas:
    table: "pd.DataFrame"

    def names(self) -> Sequence[str]:
        return list(self.table.columns)

    def column(self, name: str) -> pa.Table:
        arrow = _from_pandas(self.table[[name]], with_index=False)
        return arrow.replace_schema_metadata(self._notes(name))

    def own_mark(self, name: str) -> str | None:
        from ._pandas_codes import mark_of

        return mark_of(self.table[name].array)

    def _notes(self, name: str) -> dict[str, str]:
        if mark := self.own_mark(name):
            return {key_in_table(MARK, name): mark}
        keys = key_in_table(MARK, name), key_in_table(SEAL, name)
        return {key: self.table.attrs[key] for key in keys if key in self.table.attrs}

    def to_arrow(self) -> pa.Table:
        index = self.table.index
        only_numbers_rows = index.name is None and index.dtype.kind == "i"
        arrow = _from_pandas(self.table, with_index=not only_numbers_rows)
        notes = arrow.schema.metadata
        for name, cells in zip(self.names(), arrow.columns, strict=False):
            seal_key = key_in_table(SEAL, name)
            seal = Seal.parse(self.table.attrs.get(seal_key))
            if self.own_mark(name) or (seal.digest and seal.fits(cells)):
                notes |= self._notes(name) | {seal_key: str(Seal.of(cells, seal.kind))}
        return arrow.replace_schema_metadata(notes)

    def plus(self, field: pa.Field, cells: pa.ChunkedArray) -> "pd.DataFrame":
        import pandas as pd

        from ._pandas_codes import MarkedCodes, marked

        notes = {key.decode(): note.decode() for key, note in (field.metadata or {}).items()}
        wider = self.table.copy(deep=False)
        # NumPy's types would make floats of codes beside a null.
        kind = MarkedCodes if MARK in notes else pd.arrays.ArrowExtensionArray
        wider[field.name] = marked(kind(cells), notes.get(MARK))
        # These outlast a change of type, and pandas' own files.
        wider.attrs = wider.attrs | {key_in_table(key, field.name): notes[key] for key in notes}
        return wider


def _from_pandas(table: "pd.DataFrame", with_index: bool) -> pa.Table:
    for name, cells in table.items():
        _refuse_zeros_in_fixed_bytes(name, cells)
    return pa.Table.from_pandas(table, preserve_index=with_index)


def _refuse_zeros_in_fixed_bytes(name: object, cells: "pd.Series[Any]") -> None:
    """pyarrow would cut each at its first zero, and a final zero may be padding or part of it."""
    import numpy as np

    is_fixed = isinstance(cells.dtype, np.dtypes.BytesDType)
    if is_fixed and b"\0" in cells.to_numpy().tobytes():
        raise Refused(
            f"The column {name!r} has NumPy's fixed bytes, with zeros that would be lost."
            " If final zeros are padding, use astype(object). If every byte counts, use"
            f" to_numpy().view('V{cells.to_numpy().itemsize}').tolist()."
        )


@dataclass
class _Polars:
    table: "pl.DataFrame"

    def names(self) -> Sequence[str]:
        return self.table.columns

    def column(self, name: str) -> pa.Table:
        # Not select, which takes some names for patterns.
        return self.table[[name]].to_arrow()

    def own_mark(self, name: str) -> None:
        return None

    def to_arrow(self) -> pa.Table:
        return self.table.to_arrow()

    def plus(self, field: pa.Field, cells: pa.ChunkedArray) -> "pl.DataFrame":
        import polars as pl

        return self.table.hstack([pl.Series(field.name, cells)])
