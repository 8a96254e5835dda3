"""Has other engines read what the commands make of Spark's tables. See README.md."""

import argparse
import tempfile
from contextlib import ExitStack
from pathlib import Path

import awkward
import catalogs
from awkward import JOBS
from churn import Churn
from judge import check_coded, check_counts, check_in
from lake import Lake
from readers import Pyiceberg, Reader, Spark, Trino


def code_all(lake: Lake, others: list[Reader]) -> None:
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
        labels = f"labels_{job.dictionary}"
        check_coded(lake, job, labels, {})
        right = [it for it in others if check_in(it, lake, job, labels, {})]
        print(f"{job.target} is read rightly by Spark", *right, sep=", ", flush=True)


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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "jars", nargs="+", type=Path, help="Iceberg's runtime for Spark, and the drivers"
    )
    parser.add_argument("--port", type=int, default=17500, help="the first of 23")
    parser.add_argument("--pyiceberg", type=Path, required=True, help="a Python that has it")
    parser.add_argument("--java", type=Path, required=True, help="of release 25, for Trino")
    parser.add_argument("--trino", required=True, help="its class path")
    parser.add_argument("--rest", required=True, help="the REST server's class path")
    parser.add_argument("--catalog", choices=["sqlite", "postgres", "rest"], default="sqlite")
    parser.add_argument("--workers", type=int, default=0, help="for half of the churn's runs")
    parser.add_argument("--only", choices=["awkward", "churn"])
    parser.add_argument("--rounds", type=int, default=16)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="tables-"))
    print("The tables are in", folder, flush=True)
    with ExitStack() as servers:
        if options.catalog == "rest":
            port = options.port + 21
            catalog = catalogs.over_rest(folder, port, options.java, options.rest, servers)
        elif options.catalog == "postgres":
            catalog = catalogs.in_postgres(folder, options.port + 21, servers)
        else:
            catalog = catalogs.in_sqlite(folder)
        lake = Lake(folder, catalog, options.jars, options.port)
        servers.callback(lake.stop_cluster)
        for _ in range(options.workers):
            lake.start_worker()
        # They end with their input, when this process does.
        others: list[Reader] = [
            Pyiceberg(lake, options.pyiceberg),
            Trino(lake, options.java, options.trino, options.port + 20),
        ]
        if options.only != "churn":
            for dictionary in sorted({job.dictionary for job in JOBS}):
                lake.run("create", dictionary, "--as", "bytes", "--replicas", 1)
            awkward.create_all(lake)
            for change in [lambda _: None, awkward.change_all]:
                change(lake)
                code_all(lake, others)
                count_all(lake)
        if options.only != "awkward":
            Churn(lake, [Spark(lake), *others], options.seed).play(options.rounds)


if __name__ == "__main__":
    main()
