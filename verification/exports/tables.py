"""The tables that are exported. Each has a row number, an id and a note in free text."""

import random
import uuid
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import pyarrow as pa
import pyarrow.parquet as pq

ROWS = 1000
NOTES = ["shoes", '"smart tv', "a,b", "C:\\temp", 'monitor 27"', "two\nlines", "tab\there", None]


@dataclass(frozen=True)
class Table:
    name: str
    type: Literal["text", "one case", "uuid", "integer"]
    ids: list[str | None]
    notes: list[str | None]

    def rows(self) -> list[tuple[int, str | None, str | None]]:
        return list(zip(range(ROWS), self.ids, self.notes, strict=True))

    def arrow(self) -> pa.Table:
        ids = pa.array(self.ids, pa.string())
        typed = ids.cast(pa.int64()) if self.type == "integer" else ids
        return pa.table({"n": range(ROWS), "id": typed, "note": pa.array(self.notes, pa.string())})

    def write_clean(self, file: Path) -> None:
        pq.write_table(pa.table({"id": pa.array(self.ids, pa.string())}), file)


def all_tables() -> list[Table]:
    chance = random.Random(1)

    def a_uuid(_: int) -> str:
        return str(uuid.UUID(int=chance.getrandbits(128), version=4))

    def upper_hex(_: int) -> str:
        return f"{chance.getrandbits(160):040X}"

    def real(row: int) -> str:
        """Ids that look as if a tool had changed them, and that no tool has."""
        if row == 500:
            return "Null"
        return [
            f"{chance.getrandbits(64):016X}",
            f"{chance.getrandbits(64):016x}",
            f"{chance.randrange(10**9, 10**10)}.{1700000000 + row}",
            f"{chance.randrange(1000, 9999)}e{row:03}",
            f"José.Müller{row}@example.com",
            f"CORP\\{chance.choice(['tom', 'ann', 'nancy', 'sam'])}{row}",
        ][row % 6]

    def awkward(row: int) -> str:
        shapes = ["CORP\\user{}", 'o"neil{}', "a,b{}", "josé{}", "tab\there{}", '"q{}"', "a\nb{}"]
        return (shapes + ["\\\\host\\tom{}", "a|b;c{}", "end{}\\"])[row % 10].format(row)

    def column(make: Callable[[int], str], nulls: bool) -> list[str | None]:
        return [None if nulls and row % 97 == 60 else make(row) for row in range(ROWS)]

    plain: list[str | None] = [f"note{row}" for row in range(ROWS)]
    free = [NOTES[row % len(NOTES)] for row in range(ROWS)]
    # These alone leave every row with the right number of cells, however they are read.
    quotes: list[str | None] = [
        ['"smart tv', "hat", 'monitor 27"', "x"][r % 4] for r in range(ROWS)
    ]
    return [
        Table("uuids", "uuid", column(a_uuid, nulls=False), plain),
        Table("uuids-with-nulls", "uuid", column(a_uuid, nulls=True), free),
        Table("uuids-and-quotes", "uuid", column(a_uuid, nulls=False), quotes),
        Table("integers", "integer", column(lambda _: str(chance.getrandbits(40)), True), plain),
        Table("real", "text", column(real, nulls=False), quotes),
        Table("awkward", "text", column(awkward, nulls=True), plain),
        Table("counters", "one case", column(lambda row: f"user_{row}", nulls=True), plain),
        Table("upper-hex", "one case", column(upper_hex, nulls=True), plain),
    ]
