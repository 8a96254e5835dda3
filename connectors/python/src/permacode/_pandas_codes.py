"""A column of pandas whose mark goes with its codes, whatever its name. This needs pandas."""

from collections.abc import Sequence
from typing import Any

import pandas as pd
import pyarrow as pa
from pandas.arrays import ArrowExtensionArray


class MarkedCodes(ArrowExtensionArray):
    """Its type is int64[pyarrow]. Only steps that pick among its codes hand the mark on."""

    _marked: tuple[pa.ChunkedArray | None, str | None] = (None, None)

    @property
    def mark(self) -> str | None:
        codes, mark = self._marked
        # Arrow's arrays never change, so whatever pandas writes in place replaces the array.
        return mark if codes is self.__arrow_array__() else None

    def __getitem__(self, item: Any) -> Any:
        return marked(super().__getitem__(item), self.mark)

    def _mark_with(self, added: Any) -> str | None:
        is_null = added is None or (pd.api.types.is_scalar(added) and pd.isna(added))
        return (
            self.mark if is_null or mark_of(getattr(added, "array", added)) == self.mark else None
        )

    def __setitem__(self, key: Any, value: Any) -> None:
        mark = self._mark_with(value)
        super().__setitem__(key, value)
        marked(self, mark)

    def fillna(self, value: Any = None, *more: Any, **options: Any) -> Any:
        return marked(super().fillna(value, *more, **options), self._mark_with(value))

    def take(self, indices: Any, allow_fill: bool = False, fill_value: Any = None) -> Any:
        taken = super().take(indices, allow_fill=allow_fill, fill_value=fill_value)
        return marked(taken, self._mark_with(fill_value))

    def copy(self) -> Any:
        return marked(super().copy(), self.mark)

    def dropna(self) -> Any:
        return marked(super().dropna(), self.mark)

    def unique(self) -> Any:
        return marked(super().unique(), self.mark)

    def factorize(self, use_na_sentinel: bool = True) -> Any:
        places, distinct = super().factorize(use_na_sentinel)
        return places, marked(distinct, self.mark)

    def value_counts(self, dropna: bool = True) -> Any:
        counts = super().value_counts(dropna)  # type: ignore[misc]  # The stubs lack it.
        marked(counts.index.array, self.mark)
        return counts

    def _groupby_op(self, *, how: str, **options: Any) -> Any:
        cells = super()._groupby_op(how=how, **options)  # type: ignore[misc]  # The stubs lack it.
        return marked(cells, self.mark if how in ("first", "last", "min", "max") else None)

    @classmethod
    def _concat_same_type(cls, to_concat: Sequence[Any]) -> Any:
        mark, *others = {mark_of(part) for part in to_concat}
        joined = super()._concat_same_type(to_concat)  # type: ignore[misc]  # The stubs lack it.
        return marked(joined, None if others else mark)

    def __reduce__(self) -> tuple[Any, ...]:
        """A pickle can be read without this package."""
        return ArrowExtensionArray, (self.__arrow_array__().combine_chunks(),)


def marked(fresh: Any, mark: str | None) -> Any:
    """Marks an array that has just been made or changed. A single cell stays as it is."""
    if isinstance(fresh, MarkedCodes):
        fresh._marked = (fresh.__arrow_array__(), mark)
    return fresh


def mark_of(cells: object) -> str | None:
    return cells.mark if isinstance(cells, MarkedCodes) else None
