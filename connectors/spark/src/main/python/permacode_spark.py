"""Permacode for PySpark: a thin wrapper of the classes in the jar that holds this file."""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any

from py4j.protocol import Py4JJavaError
from pyspark.sql import DataFrame, SparkSession

__all__ = ["Dictionary", "LoadResult", "Loaded", "PermacodeError", "Snapshot", "register_functions"]


class PermacodeError(Exception):
    """A failure on the driver. `kind` is one of the Java client's, such as "MISSING"."""

    def __init__(self, kind: str, message: str) -> None:
        super().__init__(message)
        self.kind = kind


@contextmanager
def _translated_errors() -> Iterator[None]:
    try:
        yield
    except Py4JJavaError as error:
        java = error.java_exception
        if java.getClass().getName() != "dev.permacode.core.PermacodeException":
            raise
        # With a cause, the Java stack trace has the story of a failed job.
        cause = error if java.getCause() else None
        raise PermacodeError(java.kind().name(), java.getMessage()) from cause


def _name(column: object) -> str:
    if not isinstance(column, str):
        raise PermacodeError("INVALID", "Give the column's name, not an expression.")
    return column


class LoadResult:
    """A committed load."""

    def __init__(self, java: Any) -> None:
        self.load_id: str = java.loadId()
        self.version: int = java.version()
        self.rows: int = java.rows()
        self.nulls: int = java.nulls()
        self.invalid: int = java.invalid()
        self.new: int = java.added()
        self.size: int = java.size()

    def __repr__(self) -> str:
        shown = ("load_id", "version", "rows", "nulls", "invalid", "new", "size")
        return f"{type(self).__name__}({', '.join(f'{n}={getattr(self, n)!r}' for n in shown)})"


class Loaded(LoadResult):
    """A committed load whose `frame` is the input with its columns of codes."""

    def __init__(self, java: Any, spark: SparkSession) -> None:
        super().__init__(java.result())
        self._java = java
        self.frame = DataFrame(java.frame(), spark)
        self.also = [LoadResult(each) for each in java.results().toArray()][1:]

    def unpersist(self) -> None:
        """Frees the cached rows. Using the frame after that reads the input again."""
        self._java.unpersist()


class Snapshot:
    """One version of a dictionary. The frames that it returns are lazy."""

    def __init__(self, java: Any) -> None:
        self._java = java
        self.version: int = java.version()
        self.size: int = java.size()

    def encode(self, frame: DataFrame, column: str, *, as_: str | None = None) -> DataFrame:
        """Adds the column `C_code`. A value that is invalid or not here fails the job."""
        return _add_column(_reading(self._java, as_).encode, frame, column)

    def find(self, frame: DataFrame, column: str, *, as_: str | None = None) -> DataFrame:
        """Like `encode`, but such a value gets null."""
        return _add_column(_reading(self._java, as_).find, frame, column)

    def decode(self, frame: DataFrame, column: str, *, binary: bool = False) -> DataFrame:
        """Adds the column `C_value`. A code that is not here, or not verified, fails the job.

        So does a value that is not UTF-8, unless the column is to be `binary`.
        """
        return _add_column(self._java.decodeBinary if binary else self._java.decode, frame, column)

    def vouch(self, frame: DataFrame, column: str) -> DataFrame:
        """The frame, on your word that the column's codes are this version's.

        They are then verified, for `decode` and for writes. A code that is not in this version
        still fails the job, and so do codes whose marks show another dictionary or history.
        """
        return _add_column(self._java.vouch, frame, column)


def _reading(java: Any, kind: str | None, exact: bool = False) -> Any:
    """The dictionary or snapshot with these options. Java's `as` is a keyword here."""
    with _translated_errors():
        java = java if kind is None else getattr(java, "as")(kind)
        return java.exact() if exact else java


def _add_column(method: Any, frame: DataFrame, column: str) -> DataFrame:
    with _translated_errors():
        return DataFrame(method(frame._jdf, _name(column)), frame.sparkSession)


def register_functions(spark: SparkSession) -> None:
    """Gives the session the SQL functions `permacode_*`."""
    jvm: Any = spark._jvm
    jvm.dev.permacode.spark.SqlFunctions.register(spark._jsparkSession)


class Dictionary:
    """A dictionary of the cluster that the session's `spark.permacode` settings name."""

    def __init__(self, spark: SparkSession, name: str) -> None:
        if not isinstance(spark, SparkSession):
            raise PermacodeError("INVALID", "Permacode needs a classic session, not Spark Connect.")
        jvm: Any = spark._jvm
        with _translated_errors():
            self._java = jvm.dev.permacode.spark.SparkDictionary.open(spark._jsparkSession, name)

    def load(
        self,
        frame: DataFrame,
        column: str,
        load_id: str | None = None,
        *,
        as_: str | None = None,
        exact: bool = False,
        also: Mapping[str, Dictionary] | None = None,
        max_new: int | None = None,
    ) -> Loaded:
        """Commits the column's values as one version. The same id again gives the same codes.

        `as_="uuid"` or `"integer"` loads the canonical text of any lossless spelling. Any other
        value is invalid. `exact=True` lets the load add another spelling, or a marker of nulls.
        `also` gives further columns, each with its dictionary. `max_new` insists on up to so many
        new strings in each dictionary, and refuses more.
        """
        java = self._loading(as_, exact, also or {}, max_new)
        ids = [] if load_id is None else [load_id]
        with _translated_errors():
            return Loaded(java.load(frame._jdf, _name(column), *ids), frame.sparkSession)

    def load_values(
        self,
        frame: DataFrame,
        column: str,
        load_id: str,
        *,
        as_: str | None = None,
        exact: bool = False,
        also: Mapping[str, Dictionary] | None = None,
        max_new: int | None = None,
    ) -> LoadResult:
        """For a backfill: reads no other column, caches nothing and gives no codes."""
        java = self._loading(as_, exact, also or {}, max_new)
        with _translated_errors():
            return LoadResult(java.loadValues(frame._jdf, _name(column), load_id))

    def _loading(
        self, kind: str | None, exact: bool, also: Mapping[str, Dictionary], max_new: int | None
    ) -> Any:
        java = _reading(self._java, kind, exact)
        for column, other in also.items():
            java = java.also(other._loading(kind, exact, {}, max_new), _name(column))
        return java if max_new is None else java.maxNew(max_new)

    def latest(self) -> Snapshot:
        with _translated_errors():
            return Snapshot(self._java.latest())

    def at(self, version: int) -> Snapshot:
        with _translated_errors():
            return Snapshot(self._java.at(version))
