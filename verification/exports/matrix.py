"""Exports the same ids in hundreds of ways, loads each export, and checks every row's code."""

import argparse
import bz2
import gzip
import json
import lzma
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
import zlib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from enum import Enum
from pathlib import Path

import exporters
import pyarrow as pa
import pyarrow.parquet as pq
from pyspark.sql import SparkSession
from tables import Table, all_tables

CLEAN = "clean.parquet"


@dataclass(frozen=True)
class Case:
    """An export on disk, beside its table's clean file. See `exporters.Export`."""

    path: str
    first: str
    truth: str | None


class Verdict(Enum):
    RIGHT = "right at the first try"
    SETTLED = "refused, and right with the options"
    REFUSED = "refused, and no option can read it"
    NEEDLESS = "refused, although the options were true"
    UNNAMED = "refused without naming an option that it needs"
    WRONG = "wrong, with exit 0"


FAULTS = {Verdict.NEEDLESS, Verdict.UNNAMED, Verdict.WRONG}


def truth_of(export: exporters.Export, table: Table) -> str | None:
    """That a writer escapes nothing needs saying only if an id has a backslash."""
    has_backslash = any("\\" in (id or "") for id in table.ids)
    if export.truth is None or "--escape" in export.truth or not has_backslash:
        return export.truth
    return f"{export.truth} --escape none"


def export_all(folder: Path) -> list[Case]:
    cases = []
    spark = (
        SparkSession.builder.master("local[2]")
        .config(map={"spark.ui.enabled": False, "spark.driver.host": "127.0.0.1"})
        .getOrCreate()
    )
    with tempfile.TemporaryDirectory() as scratch:
        servers = Path(scratch)
        servers.chmod(0o755)
        with exporters.postgresql(servers / "pg") as psql, exporters.mysql(servers / "my") as mysql:
            for table in all_tables():
                (folder / table.name).mkdir(parents=True)
                table.write_clean(folder / table.name / CLEAN)
                for tool, exports in {
                    "pandas": exporters.from_pandas(table),
                    "arrow": exporters.from_arrow(table),
                    "polars": exporters.from_polars(table),
                    "duckdb": exporters.from_duckdb(table),
                    "spark": exporters.from_spark(spark, table),
                    "postgresql": exporters.from_postgresql(psql, table),
                    "mysql": exporters.from_mysql(mysql, servers / "my", table),
                    "shell": exporters.from_shell(table),
                    "respelled": exporters.respelled(table),
                }.items():
                    for export in exports:
                        path = f"{table.name}/{tool}-{export.file}"
                        export.write(folder / path)
                        cases.append(Case(path, export.first, truth_of(export, table)))
    return cases


class Judge:
    """Loads each export into a dictionary that holds its table's clean file."""

    def __init__(self, permacode: Path, exports: Path, scratch: Path) -> None:
        self.permacode, self.exports, self.scratch = permacode, exports, scratch
        self.port = exporters.free_port()

    def run(self, *words: object) -> subprocess.CompletedProcess[str]:
        command = [str(word) for word in [self.permacode, *words]]
        return subprocess.run(
            command, capture_output=True, text=True, errors="replace", check=False
        )

    def ask(self, *words: object) -> subprocess.CompletedProcess[str]:
        return self.run(*words, "--cluster", f"127.0.0.1:{self.port}")

    def load(self, path: str, options: str) -> subprocess.CompletedProcess[str]:
        words = [self.exports / path, *shlex.split(options), "--codes-only"]
        return self.ask("load", Path(path).parent, *words, "--out", self.scratch / path)

    def load_clean(self, table: str) -> None:
        self.ask("create", table, "--shards", 1, "--replicas", 1).check_returncode()
        # Two tables hold ids that only look like each other's spellings.
        self.load(f"{table}/{CLEAN}", "--exact").check_returncode()

    def judge(self, case: Case) -> tuple[Verdict, str]:
        first = self.load(case.path, case.first)
        if first.returncode == 0:
            return self.unless_wrong(case, Verdict.RIGHT), ""
        if case.truth is None:
            return Verdict.REFUSED, first.stderr
        for options in all_but_one(case.truth):
            if self.load(case.path, options).returncode == 0:
                if self.unless_wrong(case, Verdict.RIGHT) == Verdict.WRONG:
                    return Verdict.WRONG, f"with {options}"
                shutil.rmtree(self.scratch / case.path)
        needed = re.findall(r"--[a-z-]+", case.truth)
        options = case.truth
        if not any(option in first.stderr and option not in case.first for option in needed):
            # Other advice will do, if following it gives the right codes.
            advice = re.search(r"(--null '[^']*')", first.stderr)
            if advice is None:
                return Verdict.UNNAMED, first.stderr
            options = f"{case.first} {advice[1]}"
        if (second := self.load(case.path, options)).returncode != 0:
            return Verdict.NEEDLESS, second.stderr
        return self.unless_wrong(case, Verdict.SETTLED), first.stderr

    def unless_wrong(self, case: Case, verdict: Verdict) -> Verdict:
        out = self.scratch / case.path
        return verdict if codes_in(out) == codes_in(out.with_name(CLEAN)) else Verdict.WRONG


def all_but_one(options: str) -> list[str]:
    """What a user may try on the way to the true options."""
    each = ["--" + option.strip() for option in options.split("--")[1:]]
    return [" ".join(o for o in each if o != left_out) for left_out in each]


def codes_in(output: Path) -> list[int | None]:
    codes: list[int | None] = []
    for file in sorted(output.glob("[!_.]*")):
        if file.suffix == ".parquet":
            codes += pq.read_table(file).column(0).to_pylist()
            continue
        for line in decompressed(file).decode(errors="replace").splitlines():
            if not re.fullmatch(r'"?[^{]*_code"?', line):
                digits = re.search(r"(\d+)}?$", line)
                codes.append(int(digits[1]) if digits else None)
    return codes


def decompressed(file: Path) -> bytes:
    data = file.read_bytes()
    match file.suffix:
        case ".gz":
            return gzip.decompress(data)
        case ".bz2":
            return bz2.decompress(data)
        case ".xz":
            return lzma.decompress(data)
        case ".deflate":
            return zlib.decompress(data)
        case ".zst":
            return exporters.run(["zstd", "-dc", str(file)])
        case ".lz4" if data.startswith(b"\x04\x22\x4d\x18"):
            return exporters.run(["lz4", "-dc", str(file)])
        case ".lz4" | ".snappy":
            # So few codes are one of Hadoop's blocks, which starts with its two sizes.
            codec = "lz4_raw" if file.suffix == ".lz4" else "snappy"
            return bytes(pa.decompress(data[8:], int.from_bytes(data[:4]), codec))
    return data


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("exports", type=Path, help="a folder, which is made unless it is there")
    parser.add_argument("--permacode", type=Path, default=Path("bin/permacode"))
    parser.add_argument("--only", default="", help="a pattern that the exports' names must hold")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--verbose", action="store_true", help="show every refusal")
    options = parser.parse_args()
    exports = options.exports.resolve()
    index = exports / "cases.json"
    if not exports.exists():
        index.write_text(json.dumps([asdict(case) for case in export_all(exports)]))
    cases = [Case(**c) for c in json.loads(index.read_text()) if re.search(options.only, c["path"])]

    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(options.jobs) as pool:
        judge = Judge(options.permacode.resolve(), exports, Path(scratch))
        cluster = ["--dir", Path(scratch) / "cluster"]
        start = ["--nodes", 1, "--base-port", judge.port, "--node-memory", "2g"]
        judge.run("cluster", "start", *cluster, *start).check_returncode()
        try:
            for table in all_tables():
                judge.load_clean(table.name)
            results = list(pool.map(judge.judge, cases))
        finally:
            judge.run("cluster", "stop", *cluster)

    for case, (verdict, said) in zip(cases, results, strict=True):
        if verdict in FAULTS or (options.verbose and said):
            print(f"{verdict.name} {case.path}\n    {said.strip()}")
    counts = Counter(verdict for verdict, _ in results)
    for verdict in Verdict:
        print(f"{counts[verdict]:5} {verdict.value}")
    return 1 if FAULTS & counts.keys() else 0


if __name__ == "__main__":
    sys.exit(main())
