"""The three kinds of table, as Arrow and back. pandas and Polars need not be installed."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, Protocol

import pyarrow as pa

from ._errors import Refused

if TYPE_CHECKING:
    import pandas as pd
    import polars as pl

MARK = "permacode.mark"


def mark_key(column: str) -> str:
    """Where a whole table's metadata keeps one column's mark."""
    return f"{MARK}.{column}"


class Frame(Protocol):
    def names(self) -> Sequence[str]: ...

    def to_arrow(self, columns: Sequence[str]) -> pa.Table:
        """With whatever marks the table keeps."""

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

    def to_arrow(self, columns: Sequence[str]) -> pa.Table:
        return self.table.select(columns)

    def plus(self, field: pa.Field, cells: pa.ChunkedArray) -> pa.Table:
        return self.table.append_column(field, cells)


@dataclass
class _Pandas:
    table: "pd.DataFrame"

    def names(self) -> Sequence[str]:
        return list(self.table.columns)

    def to_arrow(self, columns: Sequence[str]) -> pa.Table:
        chosen = self.table[list(columns)]
        for name, cells in chosen.items():
            _refuse_zeros_in_fixed_bytes(name, cells)
        arrow = pa.Table.from_pandas(chosen, preserve_index=False)
        attrs = self.table.attrs
        marks = {key: attrs[key] for key in map(mark_key, columns) if key in attrs}
        return arrow.replace_schema_metadata(arrow.schema.metadata | marks)

    def plus(self, field: pa.Field, cells: pa.ChunkedArray) -> "pd.DataFrame":
        import pandas as pd

        wider = self.table.copy(deep=False)
        # NumPy's types would make floats of codes beside a null.
        wider[field.name] = pd.arrays.ArrowExtensionArray(cells)
        if field.metadata:
            wider.attrs = wider.attrs | {
                mark_key(field.name): field.metadata[MARK.encode()].decode()
            }
        return wider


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

    def to_arrow(self, columns: Sequence[str]) -> pa.Table:
        # Not select, which takes some names for patterns.
        return self.table[list(columns)].to_arrow()

    def plus(self, field: pa.Field, cells: pa.ChunkedArray) -> "pl.DataFrame":
        import polars as pl

        return self.table.hstack([pl.Series(field.name, cells)])
