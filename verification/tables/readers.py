"""The engines that read the tables. Each gives rows that can be compared with its own others."""

import json
import subprocess
from abc import ABC, abstractmethod
from collections import defaultdict
from pathlib import Path
from threading import Lock
from typing import Any

from catalogs import HERE, QUICK_START
from lake import Lake

Rows = list[tuple[Any, ...]]


class UnreadableError(Exception):
    """The engine failed on a table."""


def in_order(rows: Any) -> Rows:
    return sorted((tuple(row) for row in rows), key=repr)


class Reader(ABC):
    """Without a snapshot it reads the table as it is now, as a user would."""

    @abstractmethod
    def rows(
        self, table: str, columns: list[str], where: str = "true", snapshot: int | None = None
    ) -> Rows: ...

    @abstractmethod
    def distinct(self, table: str, column: str, by: str) -> Rows:
        """Each group, with the number of its different values."""

    def __str__(self) -> str:
        return type(self).__name__


class SqlReader(Reader):
    @abstractmethod
    def query(self, sql: str) -> Rows: ...

    def rows(
        self, table: str, columns: list[str], where: str = "true", snapshot: int | None = None
    ) -> Rows:
        then = f"for version as of {snapshot}" if snapshot else ""
        return self.query(f"select {', '.join(columns)} from {table} {then} where {where}")

    def distinct(self, table: str, column: str, by: str) -> Rows:
        return self.query(f"select {by}, count(distinct {column}) from {table} group by 1")


class Spark(SqlReader):
    def __init__(self, lake: Lake) -> None:
        self.lake = lake

    def query(self, sql: str) -> Rows:
        try:
            return self.lake.rows(sql)
        except Exception as failure:
            raise UnreadableError(str(failure)) from failure


class Shell:
    """A process that answers each line of JSON with another: a list, or the text of an error."""

    def __init__(self, command: list[object], log: Path) -> None:
        self.log = log
        self.lock = Lock()
        with log.open("w") as errors:
            self.process = subprocess.Popen(
                [str(word) for word in command],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=errors,
                text=True,
            )

    def ask(self, request: object) -> list[Any]:
        assert self.process.stdout
        with self.lock:
            print(json.dumps(request), file=self.process.stdin, flush=True)
            line = self.process.stdout.readline()
        assert line, f"It has ended. See {self.log}."
        answer = json.loads(line)
        if isinstance(answer, str):
            raise UnreadableError(answer)
        return list(answer)


class Trino(SqlReader):
    def __init__(self, lake: Lake, java: Path, class_path: str, port: int) -> None:
        flags = [*QUICK_START.split(), "-Xmx2g", "--add-modules=jdk.incubator.vector"]
        settings = json.dumps(lake.catalog.trino)
        program = ["-cp", class_path, HERE / "trino/TrinoShell.java", settings, port]
        self.shell = Shell([java, *flags, *program], lake.folder / "trino.log")

    def query(self, sql: str) -> Rows:
        return in_order(map(plain, row) for row in self.shell.ask(sql))


class Pyiceberg(Reader):
    def __init__(self, lake: Lake, python: Path) -> None:
        settings = json.dumps(lake.catalog.pyiceberg)
        command: list[object] = [python, HERE / "pyiceberg_shell.py", settings]
        self.shell = Shell(command, lake.folder / "pyiceberg.log")

    def rows(
        self, table: str, columns: list[str], where: str = "true", snapshot: int | None = None
    ) -> Rows:
        scan = {"selected_fields": columns, "row_filter": where, "snapshot_id": snapshot}
        found = self.shell.ask({"table": table} | scan)
        return in_order([cell_of(row, column) for column in columns] for row in found)

    def distinct(self, table: str, column: str, by: str) -> Rows:
        groups = defaultdict(set)
        for group, value in self.rows(table, [by, column]):
            groups[group].add(value)
        return in_order((group, len(values - {None})) for group, values in groups.items())


def plain(cell: Any) -> Any:
    """Trino's bytes come as an object with one field, in base 64."""
    return cell.get("bytes", cell) if isinstance(cell, dict) else cell


def cell_of(row: Any, column: str) -> Any:
    for name in column.split("."):
        row = row and row[name]
    return row
