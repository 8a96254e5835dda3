"""Has other engines read what the commands make of Spark's tables. See README.md."""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path

import awkward
from awkward import JOBS
from churn import Churn
from judge import check_coded, check_counts
from lake import Lake

HERE = Path(__file__).resolve().parent


def code_all(lake: Lake) -> None:
    for job in JOBS:
        drop = ["--drop-values"] * job.drops_values
        lake.run(
            "load",
            job.dictionary,
            f"@{job.source}",
            "--column",
            job.column,
            "--out",
            f"@{job.target}",
            *drop,
        )
        lake.run("export", job.dictionary, "--out", f"@labels_{job.dictionary}")
        check_coded(lake, job, f"labels_{job.dictionary}", {})
        print("Spark reads", job.target, "rightly.", flush=True)


def count_all(lake: Lake) -> None:
    for source, column, groups in [
        ("plain1", "uid", {"ts_hour": "ts"}),
        ("evolved", "who", {"ts_day": "to_date(ts)", "late": "late"}),
        ("hive", "who", {"campaign": "campaign", "ts": "ts"}),
        ("positions2", "uid", {"ts_month": "trunc(ts, 'month')"}),
    ]:
        by = [word for name in groups for word in ("--by", name)]
        lake.run(
            "bitmap", f"@{source}_{column}_code", *by, "--since", "all", "--out", f"@{source}_users"
        )
        check_counts(lake, f"{source}_users", source, column, groups)
        print("The counts of", source, "are right.", flush=True)


def write_sums(lake: Lake) -> Path:
    """What the other engines must find: by table, its source, and the sums of some columns."""
    columns = {job.target: (job.source, ["id", job.code]) for job in JOBS}
    columns["labels_uid"] = ("plain1", ["code"])
    columns["evolved_users"] = ("evolved", ["late"])
    sums = {
        table: {
            "source": source,
            "columns": names,
            "sums": lake.rows(
                f"select count(*), {', '.join(f'sum({it})' for it in names)} from {table}"
            )[0],
        }
        for table, (source, names) in columns.items()
    }
    file = lake.folder / "sums.json"
    file.write_text(json.dumps(sums))
    return file


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "jars", nargs="+", type=Path, help="Iceberg's runtime for Spark, and SQLite's driver"
    )
    parser.add_argument("--port", type=int, default=17500, help="the first of the cluster's 20")
    parser.add_argument("--pyiceberg", metavar="PYTHON", help="one that has pyiceberg")
    parser.add_argument("--only", choices=["awkward", "churn"])
    parser.add_argument("--rounds", type=int, default=16)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    lake = Lake(Path(tempfile.mkdtemp(prefix="tables-")), options.jars, options.port)
    print("The tables are in", lake.folder, flush=True)
    try:
        if options.only != "churn":
            for dictionary in sorted({job.dictionary for job in JOBS}):
                lake.run("create", dictionary, "--as", "bytes", "--replicas", 1)
            awkward.create_all(lake)
            for change in [lambda _: None, awkward.change_all]:
                change(lake)
                code_all(lake)
                count_all(lake)
            sums = write_sums(lake)
            if options.pyiceberg:
                subprocess.run(
                    [options.pyiceberg, HERE / "read_with_pyiceberg.py", lake.address, sums],
                    check=True,
                )
        if options.only != "awkward":
            Churn(lake, options.seed).play(options.rounds)
    finally:
        lake.stop_cluster()


if __name__ == "__main__":
    main()
