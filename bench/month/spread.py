"""Copies the month's coded rows, with each code multiplied so that they cover a year's range."""

import multiprocessing
import os
import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

FACTOR = 9383


def copy(source: Path, target: Path) -> None:
    rows = pq.ParquetFile(source).read()
    columns = {name: rows[name] for name in ("campaign", "country", "event")}
    target.parent.mkdir(parents=True, exist_ok=True)
    codes = rows["user_id_code"].to_numpy() * FACTOR
    pq.write_table(pa.table({**columns, "user_id_code": codes}), target, use_dictionary=[*columns])


if __name__ == "__main__":
    coded, far = map(Path, sys.argv[1:])
    with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool:
        pool.starmap(copy, [(it, far / it.relative_to(coded)) for it in coded.rglob("*.parquet")])
