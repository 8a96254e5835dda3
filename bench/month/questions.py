"""Times five questions about the month through each engine in turn, and compares the answers.

DuckDB counts the strings, and ClickHouse reads the same tables as `count`. Neither's start is
timed, while a run of `count` is the whole command. See docs/counts.md.
"""

import argparse
import importlib
import json
import os
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

CORES = len(os.sched_getaffinity(0))
WEEK = "dt>='2026-09-24'"
TEN = "campaign in (" + ", ".join(f"'campaign-{number}'" for number in range(10)) + ")"
CELL = """concat(char(1, bitOr(length(bitmap), 128), bitOr(bitShiftRight(length(bitmap), 7), 128),
    bitOr(bitShiftRight(length(bitmap), 14), 128), bitShiftRight(length(bitmap), 21)),
    assumeNotNull(bitmap))::AggregateFunction(groupBitmap, UInt64)"""

ANSWER = Path("answer.tsv")
CHDB = Path.home() / ".cache/permacode/chdb/node_modules/chdb"
SESSION = f"""const session = new (require(process.argv[1]).Session)();
require('readline').createInterface({{input: process.stdin}}).on('line', sql => {{
  require('fs').writeFileSync('{ANSWER}', session.query(JSON.parse(sql), 'TSV'));
  console.log();
}})"""


class Question(NamedTuple):
    name: str
    options: list[str]
    sql: str
    """With {rows} for the table, and {users} for a group's count."""
    on_tables: str = ""
    """Where ClickHouse needs a query of its own."""


QUESTIONS = [
    Question(
        "top ten",
        ["--where", WEEK, "--by", "campaign", "--top", "10"],
        f"select campaign, {{users}} n from {{rows}} where {WEEK}"
        " group by 1 order by n desc limit 10",
    ),
    Question(
        "by campaign", ["--by", "campaign"], "select campaign, {users} from {rows} group by 1"
    ),
    Question(
        "by three",
        ["--where", WEEK, "--by", "campaign", "--by", "country", "--by", "dt"],
        f"select campaign, country, dt, {{users}} from {{rows}} where {WEEK} group by 1, 2, 3",
    ),
    Question(
        "one group",
        ["--where", "campaign=campaign-40", "--where", "country=ab"],
        "select {users} from {rows} where campaign = 'campaign-40' and country = 'ab'",
    ),
    Question(
        "overlaps",
        ["--where", WEEK, "--where", TEN, "--pairs", "campaign"],
        f"with s as (select distinct campaign c, user_id u from {{rows}} where {WEEK} and {TEN})"
        " select a.c, b.c, count(*) from s a join s b on a.u = b.u where a.c < b.c group by 1, 2",
        f"with s as (select campaign c, groupBitmapMergeState({CELL}) u from {{rows}}"
        f" where {WEEK} and {TEN} group by 1)"
        " select a.c, b.c, bitmapAndCardinality(a.u, b.u) from s a cross join s b where a.c < b.c",
    ),
]

Engine = Callable[[Question], bytes]


def count(tables: str) -> Engine:
    return lambda question: subprocess.check_output(
        ["permacode", "count", tables, *question.options]
    )


def duckdb(events: str) -> Engine:
    settings = {"threads": CORES, "autoinstall_known_extensions": False}
    connection = importlib.import_module("duckdb").connect(config=settings)

    def ask(question: Question) -> bytes:
        sql = question.sql.format(rows=f"'{events}/*/*/*.parquet'", users="count(distinct user_id)")
        connection.execute(f"copy ({sql}) to '{ANSWER}' (delimiter '\t', header false)")
        return ANSWER.read_bytes()

    return ask


def clickhouse(tables: str) -> Engine:
    session = subprocess.Popen(
        ["node", "-e", SESSION, str(CHDB)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )

    def ask(question: Question) -> bytes:
        sql = (question.on_tables or question.sql).format(
            rows=f"file('{tables}/*/*.parquet')", users=f"groupBitmapMerge({CELL})"
        )
        assert session.stdin
        assert session.stdout
        print(json.dumps(f"{sql} settings max_threads = {CORES}"), file=session.stdin, flush=True)
        if not session.stdout.readline():
            sys.exit("ClickHouse has failed.")
        return ANSWER.read_bytes()

    return ask


ENGINES = {"count": count, "duckdb": duckdb, "clickhouse": clickhouse}


def compare(question: Question, engines: dict[str, Engine], runs: int, others_runs: int) -> None:
    """Each engine's first run is not counted, unless it is its only one."""
    seconds: dict[str, list[float]] = {name: [] for name in engines}
    answers = set()
    for run in range(runs + 1):
        for name, ask in engines.items():
            if name.startswith("count") or run <= others_runs:
                start = time.monotonic()
                answer = ask(question)
                seconds[name].append(time.monotonic() - start)
                answers.add(hash(tuple(sorted(answer.splitlines()))))
    counted = {name: each[1:] or each for name, each in seconds.items()}
    figures = (f"{n} {statistics.median(it):.2f} ({max(it):.2f})" for n, it in counted.items())
    print(f"{question.name}: {', '.join(figures)}", flush=True)
    if len(answers) > 1:
        sys.exit("The answers differ.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder")
    parser.add_argument("engines", nargs="+", help="such as count:daily or duckdb:events")
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--others-runs", type=int, default=3)
    options = parser.parse_args()
    os.chdir(options.folder)
    chosen = {it: ENGINES[it.split(":")[0]](it.split(":")[1]) for it in options.engines}
    for each in QUESTIONS:
        compare(each, chosen, options.runs, options.others_runs)
