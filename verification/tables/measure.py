"""Times the commands on tables against folders, and against Spark. See README.md."""

import argparse
import os
import shutil
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from judge import expect
from lake import CHECKOUT, Lake

WARM_UP_ROUNDS = 2


def seconds_of(work: Callable[[], object]) -> float:
    start = time.monotonic()
    work()
    return time.monotonic() - start


def report(what: str, times: list[float]) -> None:
    kept = times[WARM_UP_ROUNDS:]
    print(f"{what}: median {statistics.median(kept):.2f} s, worst {max(kept):.2f} s", flush=True)


def add_files(lake: Lake, table: str, folder: Path) -> None:
    """So the table and the folder have the very same files."""
    files = f"`parquet`.`{folder}`"
    lake.sql(f"create table if not exists {table} using iceberg as select * from {files} limit 0")
    lake.sql(f"""call lake.system.add_files(table => 'db.{table}', source_table => '{files}',
        check_duplicate_files => false)""")


def generate(lake: Lake, hour: int, scale: float, *options: str) -> Path:
    folder = lake.folder / f"hour-{hour}"
    words = ["generate", "--hour", str(hour), "--scale", str(scale), "--out", str(folder)]
    subprocess.run([CHECKOUT / "bin/bench", *words, *options], check=True, capture_output=True)
    return folder


def load_in_spark(lake: Lake, table: str, column: str) -> None:
    from permacode_spark import Dictionary

    loaded = Dictionary(lake.spark, "spark").load(lake.spark.table(table), column)
    loaded.frame.writeTo(f"{table}_coded").create()
    loaded.unpersist()


def time_hours(lake: Lake, scale: float, rounds: int) -> None:
    """Each way has a dictionary of its own, and they take turns at going first."""
    base = generate(lake, 0, scale)
    column = lake.spark.read.parquet(str(base)).columns[0]
    times: dict[str, list[float]] = {"folder": [], "table": [], "spark": []}
    for way in times:
        lake.run("create", way, "--as", "bytes", "--replicas", 1)
        lake.run("load", way, base)
    shutil.rmtree(base)
    for hour in range(1, WARM_UP_ROUNDS + rounds + 1):
        folder = generate(lake, hour, scale)
        add_files(lake, "events", folder)
        add_files(lake, f"hour{hour}", folder)
        os.sync()
        ways: dict[str, Callable[[], object]] = {
            "folder": partial(lake.run, "load", "folder", folder, "--out", "coded"),
            "table": partial(lake.run, "load", "table", "@events", "--out", "@coded"),
            "spark": partial(load_in_spark, lake, f"hour{hour}", column),
        }
        for way in sorted(ways, reverse=hour % 2 == 0):
            times[way].append(seconds_of(ways[way]))
        shutil.rmtree(lake.folder / "coded")
        lake.sql(f"drop table hour{hour}_coded purge")
    sizes = {lake.report("versions", way)[-1]["size"] for way in times}
    expect(len(sizes), 1, f"the dictionaries' sizes, {sizes}")
    for way, seconds in times.items():
        report(f"An hour by way of {way}", seconds)


def time_large_table(lake: Lake, files: int, rounds: int) -> None:
    """All of the old files are links to a few, since only their number counts."""
    columns = "concat('u', id) uid, id, id % 9 a, id % 8 b, 'c' c, 'd' d, 1.5 e, current_date() f"
    lake.sql(f"select {columns} from range(0, 400, 1, 4)").write.parquet(f"{lake.folder}/few")
    few = list((lake.folder / "few").glob("*.parquet"))

    def add(name: str, count: int) -> None:
        folder = lake.folder / name
        folder.mkdir()
        for number in range(count):
            os.link(few[number % len(few)], folder / f"{number}.parquet")
        add_files(lake, "large", folder)

    for start in range(0, files, 5000):
        add(f"old-{start}", min(5000, files - start))
    lake.run("create", "large", "--as", "bytes", "--replicas", 1)
    words = ["load", "large", "@large", "--column", "uid", "--out", "@large_coded"]
    first = lake.start(*words, "--memory", "512m")
    time.sleep(30)
    first.kill()
    resumed = lake.report(*words, "--memory", "512m")
    print(f"After a kill, {resumed['files_made']} of {files} files took {resumed['seconds']} s.")
    times: dict[str, list[float]] = {"32 new files": [], "Nothing new": []}
    for number in range(WARM_UP_ROUNDS + rounds):
        add(f"new-{number}", 32)
        for seconds in times.values():
            seconds.append(seconds_of(partial(lake.run, *words)))
    count = "select count(*), count(distinct uid), count(distinct {}) from {}"
    wanted = lake.rows(count.format("uid", "large"))
    expect(lake.rows(count.format("uid_code", "large_coded")), wanted, "the large table's counts")
    for what, seconds in times.items():
        report(f"{what} on {files} files", seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("jars", nargs="+", type=Path, help="with the connector's for --scale")
    parser.add_argument("--port", type=int, default=17500, help="the first of the cluster's 20")
    parser.add_argument("--scale", type=float, default=0, help="of the standard hour")
    parser.add_argument("--files", type=int, default=0, help="in the large table")
    parser.add_argument("--rounds", type=int, default=5)
    options = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="tables-"))
    lake = Lake(folder, options.jars, options.port, at_full_speed=True)
    try:
        if options.scale:
            time_hours(lake, options.scale, options.rounds)
        if options.files:
            time_large_table(lake, options.files, options.rounds)
    finally:
        lake.stop_cluster()
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
