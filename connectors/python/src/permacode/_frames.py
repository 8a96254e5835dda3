"""The three kinds of table, as Arrow and back. pandas and Polars need not be installed."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, Protocol

import pyarrow as pa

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
        arrow = pa.Table.from_pandas(self.table[list(columns)], preserve_index=False)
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
