"""The ways in which real tools export a table."""

import csv
import os
import shlex
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.feather
import pyarrow.orc
import pyarrow.parquet as pq
from pyspark.sql import SparkSession
from tables import Table

Write = Callable[[Path], object]

NAMED = "--column id"
BARE = "--no-header --column 2"
COPY_TEXT = "--escape backslash --quote none"


@dataclass(frozen=True)
class Export:
    """One way to write a table.

    `file` names the way, and ends as the file does. `first` is what a user would try first.
    `truth` is how the file was written, in options, and None if no option can read it.
    """

    file: str
    write: Write
    truth: str | None = NAMED
    first: str = NAMED


def from_pandas(table: Table) -> Iterator[Export]:
    frame = table.arrow().to_pandas()
    # pandas turns integers with a null into floats.
    floats = " --as integer" if table.type == "integer" else ""

    def text(file: str, truth: str = NAMED, first: str = NAMED, **how: Any) -> Export:
        return Export(file, partial(frame.to_csv, **{"index": False, **how}), truth + floats, first)

    for ending in ["", ".gz", ".bz2", ".xz"]:
        yield text("default.csv" + ending)
    yield text("index.csv", index=True)
    yield text("crlf-mark.csv", lineterminator="\r\n", encoding="utf-8-sig")
    yield text("semicolons.csv", sep=";")
    yield text("pipes.csv", NAMED + " --delimiter | --quote double", sep="|")
    yield text("tabs.tsv", NAMED + " --quote double", sep="\t")
    yield text("tabs.txt", NAMED + " --delimiter tab --quote double", sep="\t")
    yield text("commas.txt", NAMED + " --delimiter ,")
    yield text("quote-all.csv", NAMED + " --null ''", quoting=csv.QUOTE_ALL)
    yield text("quote-all.tsv", NAMED + " --null ''", sep="\t", quoting=csv.QUOTE_ALL)
    yield text("null-word.csv", NAMED + " --null NULL", na_rep="NULL")
    yield text("no-header.csv", BARE, "", header=False)
    yield text("one-column.csv", "--null ''", "", columns=["id"])
    lines = "--no-header --quote double --null ''"
    yield text("one-column-no-header.csv", lines, "", columns=["id"], header=False)
    yield text("one-column-no-header.txt", lines, "", columns=["id"], header=False)
    yield text("one-column.txt", NAMED + " --delimiter , --null ''", "", columns=["id"])
    escapes = NAMED + " --escape backslash --null '' --quote "
    yield text("escaped.csv", escapes + "double", doublequote=False, escapechar="\\")
    yield text("unquoted.tsv", escapes + "none", sep="\t", quoting=csv.QUOTE_NONE, escapechar="\\")
    for encoding in ["windows-1252", "utf-16", "utf-16le", "gb18030"]:
        yield text(f"{encoding}.csv", f"{NAMED} --encoding {encoding}", encoding=encoding)
    yield Export(
        "lines.jsonl", partial(frame.to_json, orient="records", lines=True), NAMED + floats
    )
    yield Export("array.json", partial(frame.to_json, orient="records"), None)
    yield Export("pickle.txt", frame.to_pickle, None, "")
    # fastparquet needs strings as Python objects.
    objects = frame.astype({name: object for name in frame.select_dtypes("str")})
    for engine in ["pyarrow", "fastparquet"]:
        for codec in ["snappy", "gzip", "brotli", "lz4", "zstd"]:
            write = partial(objects.to_parquet, engine=engine, compression=codec)
            yield Export(f"{engine}-{codec}.parquet", write, NAMED + floats)


def from_arrow(table: Table) -> Iterator[Export]:
    arrow = table.arrow()
    yield Export("default.parquet", partial(pq.write_table, arrow))
    yield Export("pages-v2.parquet", partial(pq.write_table, arrow, data_page_version="2.0"))
    yield Export("indexed.parquet", partial(pq.write_table, arrow, write_page_index=True))
    yield Export("orc.txt", partial(pa.orc.write_table, arrow), None, "")
    yield Export("feather.txt", partial(pa.feather.write_feather, arrow), None, "")


def from_polars(table: Table) -> Iterator[Export]:
    frame = pl.DataFrame(table.arrow())
    yield Export("default.csv", frame.write_csv)
    yield Export("tabs.tsv", partial(frame.write_csv, separator="\t"), NAMED + " --quote double")
    yield Export("quote-text.csv", partial(frame.write_csv, quote_style="non_numeric"))
    yield Export("no-header.csv", partial(frame.write_csv, include_header=False), BARE, "")
    yield Export("one-column.csv", frame.select("id").write_csv, "", "")
    yield Export("lines.jsonl", frame.write_ndjson)
    yield Export("avro.txt", frame.write_avro, None, "")
    for codec in ("zstd", "lz4", "uncompressed"):
        yield Export(f"{codec}.parquet", partial(frame.write_parquet, compression=codec))
    if not any(c in (cell or "") for cell in table.ids + table.notes for c in "\t\n"):
        never = partial(frame.write_csv, separator="\t", quote_style="never")
        yield Export("unquoted.tsv", never, NAMED + " --quote none --escape none")
    if table.type == "uuid":

        def rewrite(file: Path) -> None:
            duck_copy(table, "id::UUID AS id", "FORMAT parquet", file)
            pl.read_parquet(file.read_bytes()).write_parquet(file)

        yield Export("rewritten-uuids.parquet", rewrite, NAMED + " --as uuid")


def duck_copy(table: Table, columns: str, options: str, file: Path) -> None:
    with duckdb.connect() as duck:
        duck.register("t", table.arrow())
        duck.execute(f"COPY (SELECT {columns} FROM t) TO '{file}' ({options})")


def from_duckdb(table: Table) -> Iterator[Export]:
    def copy(file: str, options: str, truth: str = NAMED, columns: str = "*") -> Export:
        first = "" if "HEADER false" in options else NAMED
        return Export(file, partial(duck_copy, table, columns, options), truth, first)

    yield copy("default.csv", "FORMAT csv")
    yield copy("default.csv.zst", "FORMAT csv")
    yield copy("tabs.tsv", "DELIMITER '\t'", NAMED + " --quote double")
    yield copy("no-header.csv", "HEADER false", BARE)
    yield copy("one-column-no-header.csv", "HEADER false", "--no-header", "id")
    yield copy("null-marker.csv", "NULLSTR '\\N'", NAMED + " --null '\\N'")
    yield copy("escaped.csv", "ESCAPE '\\'", NAMED + " --escape spark")
    yield copy("lines.json", "FORMAT json")
    for version in ["V1", "V2"]:
        yield copy(f"{version}.parquet", f"FORMAT parquet, PARQUET_VERSION {version}")
    yield copy("json.parquet", "FORMAT parquet", NAMED + " --unquote-json", "to_json(id) AS id")
    if table.type == "uuid":
        yield copy("typed.parquet", "FORMAT parquet", NAMED, "id::UUID AS id")
        yield copy("upper.csv", "FORMAT csv", NAMED + " --as uuid", "upper(id) AS id")
    if table.type == "integer":
        for name, type in [("decimal", "DECIMAL(38, 10)"), ("double", "DOUBLE")]:
            for format in ["csv", "parquet", "json"]:
                truth = NAMED + " --as integer"
                yield copy(f"{name}.{format}", f"FORMAT {format}", truth, f"id::{type} AS id")


def from_spark(spark: SparkSession, table: Table) -> Iterator[Export]:
    rows = spark.createDataFrame(table.arrow().to_pylist()).select("n", "id", "note")
    frame = rows.repartitionByRange(3, "n").sortWithinPartitions("n").cache()

    def save(file: str, format: str, truth: str, columns: str = "*", **how: Any) -> Export:
        first = "" if format == "text" or (format == "csv" and "header" not in how) else NAMED

        def write(folder: Path) -> None:
            frame.select(columns).write.options(**how).save(str(folder), format)

        return Export(file, write, truth, first)

    escapes = " --escape spark"
    yield save("default-csv", "csv", BARE + escapes)
    yield save("header-csv", "csv", NAMED + escapes, header=True)
    yield save("tabs-csv", "csv", NAMED + escapes + " --quote double", header=True, sep="\t")
    yield save("doubled-csv", "csv", NAMED, header=True, escape='"')
    yield save("quote-all-csv", "csv", NAMED + escapes + " --null ''", header=True, quoteAll=True)
    if None not in table.ids:
        # Spark leaves out a CSV row that is one null.
        yield save("one-column-csv", "csv", "--no-header" + escapes, "id")
        yield save("text", "text", "", "id")
    for codec in ["none", "gzip", "bzip2", "deflate", "lz4", "snappy"]:
        yield save(f"{codec}-json", "json", NAMED, compression=codec)
    for codec in ["snappy", "lz4", "lz4_raw", "zstd"]:
        yield save(f"{codec}-parquet", "parquet", NAMED, compression=codec)


def from_shell(table: Table) -> Iterator[Export]:
    """What people do to files afterwards. $1 and $2 are a table's halves."""
    frame = pl.DataFrame(table.arrow())

    def after(file: str, script: str, truth: str | None, columns: str = "*") -> Export:
        def write(target: Path) -> None:
            halves = [target.with_name(f"{target.name}.{half}") for half in range(2)]
            for half, rows in zip(halves, frame.select(columns).iter_slices(500), strict=True):
                if ".parquet" in file:
                    rows.write_parquet(half)
                else:
                    (rows.write_ndjson if ".json" in file else rows.write_csv)(half)
            target.write_bytes(run(["bash", "-c", script, "-", *map(str, halves)]))

        return Export(file, write, truth)

    whole = "(cat $1; tail -n +2 $2)"
    yield after("joined.csv", "cat $1 $2", None)
    yield after("joined-one-column.csv", "cat $1 $2", None, "id")
    yield after("joined.parquet", "cat $1 $2", None)
    yield after("joined.jsonl", "cat $1 $2", NAMED)
    yield after("joined.jsonl.gz", "gzip <$1; gzip <$2", NAMED)
    yield after("unbroken.json", "cat $1 $2 | tr -d '\\n'", NAMED)
    yield after("key-case.jsonl", 'cat $1; sed \'s/"id":/"ID":/\' $2', None)
    yield after("no-last-newline.csv", whole + " | head -c -1", NAMED, "id")
    yield after("cut.jsonl", "cat $1 $2 | head -c -9", None)
    yield after("long.csv.zst", whole + " | zstd --long=31", NAMED)
    yield after("framed.csv.lz4", whole + " | lz4", NAMED)
    # A cut that takes a whole row leaves no trace, so that of a short id takes half of it.
    last = table.ids[-1] or ""
    cut = 9 if len(last) >= 9 else len(last) // 2 + 1
    yield after("cut.csv", whole + f" | head -c -{cut}", None, "id")


def respelled(table: Table) -> Iterator[Export]:
    """The same ids as another source spells them: all of them, or a single one."""
    if table.type == "text":
        return
    spellings: dict[str, Callable[[str], str]] = {
        "other-case": str.swapcase,
        "no-hyphens": lambda id: id.replace("-", ""),
        "padded": lambda id: id + " ",
        "quoted": lambda id: f"'{id}'",
    }
    if table.type == "integer":
        spellings |= {"zeros": lambda id: "00" + id, "float": lambda id: id + ".0"}
    truth = None if table.type == "one case" else f"{NAMED} --as {table.type}"
    for name, spell in spellings.items():
        for share, rows in {"all": range(len(table.ids)), "one": range(700, 701)}.items():
            ids = [spell(id) if id and row in rows else id for row, id in enumerate(table.ids)]
            if ids != table.ids:
                frame = pl.DataFrame({"id": ids})
                yield Export(f"{share}-{name}.parquet", frame.write_parquet, truth)
                yield Export(f"{share}-{name}.csv", frame.write_csv, truth)


def run(command: list[str], script: str = "", user: str | None = None) -> bytes:
    return subprocess.run(
        command, input=script.encode(), stdout=subprocess.PIPE, check=True, user=user, cwd="/"
    ).stdout


def free_port() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return str(listener.getsockname()[1])


@contextmanager
def database(command: list[str], client: list[str], user: str | None) -> Iterator[list[str]]:
    """Runs a server, and gives its client's command once that can connect."""
    quiet: dict[str, Any] = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    with subprocess.Popen(command, user=user, cwd="/", **quiet) as server:
        try:
            while subprocess.call(client, stdin=subprocess.DEVNULL, **quiet) != 0:
                if server.poll() is not None:
                    raise RuntimeError(f"The server did not start: {shlex.join(command)}")
                time.sleep(0.2)
            yield client
        finally:
            server.terminate()


def server_folder(folder: Path) -> str | None:
    """Makes the folder, and gives the user to run as: neither server wants to be root."""
    folder.mkdir()
    if os.geteuid() != 0:
        return None
    run(["chown", "nobody", str(folder)])
    return "nobody"


@contextmanager
def postgresql(folder: Path) -> Iterator[list[str]]:
    user, port = server_folder(folder), free_port()
    run(["initdb", "-D", str(folder), "-U", "u", "-A", "trust", "-E", "UTF8"], user=user)
    server = ["postgres", "-D", str(folder), "-h", "127.0.0.1", "-p", port, "-k", ""]
    client = ["psql", "-qX", "-v", "ON_ERROR_STOP=1", f"postgresql://u@127.0.0.1:{port}/postgres"]
    with database(server, client, user):
        yield client


@contextmanager
def mysql(folder: Path) -> Iterator[list[str]]:
    user = server_folder(folder)
    server = ["mysqld", "--no-defaults", f"--datadir={folder}/data"]
    run([*server, "--initialize-insecure", "--log-error-verbosity=1"], user=user)
    local = f"--socket={folder}/socket"
    server += [local, "--skip-networking", "--mysqlx=0", f"--secure-file-priv={folder}"]
    client = ["mysql", "--no-defaults", local, "-uroot", "--default-character-set=utf8mb4", "mysql"]
    with database(server, client, user):
        yield client


def creation(table: Table, uuid_type: str) -> str:
    def literal(cell: object) -> str:
        return "NULL" if cell is None else f"'{cell}'"

    type = {"uuid": uuid_type, "integer": "bigint"}.get(table.type, "text")
    rows = ",".join(f"({','.join(map(literal, row))})" for row in table.rows())
    return f"""DROP TABLE IF EXISTS t; CREATE TABLE t (n int PRIMARY KEY, id {type}, note text);
        INSERT INTO t VALUES {rows};"""


def printed(client: list[str], script: str) -> Write:
    return lambda file: file.write_bytes(run(client, script))


def from_postgresql(psql: list[str], table: Table) -> Iterator[Export]:
    run(psql, creation(table, "uuid"))

    def copy(file: str, options: str, truth: str, columns: str = "*") -> Export:
        script = f"COPY (SELECT {columns} FROM t ORDER BY n) TO STDOUT ({options})"
        return Export(file, printed(psql, script), truth, NAMED if "HEADER" in options else "")

    yield copy("text.tsv", "HEADER", f"{NAMED} {COPY_TEXT}")
    yield copy("text-no-header.tsv", "FORMAT text", f"{BARE} {COPY_TEXT}")
    yield copy("text-no-header.txt", "FORMAT text", f"{BARE} {COPY_TEXT} --delimiter tab")
    yield copy("text-one-column.txt", "FORMAT text", COPY_TEXT, "id")
    yield copy("text-one-column.tsv", "FORMAT text", f"--no-header {COPY_TEXT}", "id")
    yield copy("text-commas.csv", "HEADER, DELIMITER ','", f"{NAMED} {COPY_TEXT}")
    yield copy("text-empty-null.tsv", "HEADER, NULL ''", f"{NAMED} {COPY_TEXT} --null ''")
    yield copy("csv.csv", "HEADER, FORMAT csv", NAMED)
    yield copy("csv-no-header.csv", "FORMAT csv", BARE)
    yield copy("csv-tabs.tsv", "HEADER, FORMAT csv, DELIMITER E'\\t'", NAMED + " --quote double")
    yield copy("csv-quote-all.csv", "HEADER, FORMAT csv, FORCE_QUOTE *", NAMED)
    yield copy("csv-escaped.csv", "HEADER, FORMAT csv, ESCAPE '\\'", NAMED + " --escape spark")
    yield copy("csv-latin1.csv", "HEADER, FORMAT csv, ENCODING 'latin1'", NAMED + " --encoding l1")
    yield Export("binary.txt", printed(psql, "COPY t TO STDOUT (FORMAT binary)"), None, "")
    yield Export("psql.csv", printed([*psql, "--csv"], "TABLE t"))
    yield Export("psql.jsonl", printed([*psql, "-At"], "SELECT row_to_json(t) FROM t"))
    yield Export("psql-aligned.txt", printed(psql, "SELECT id FROM t"), None, "")
    yield Export("psql-unaligned.txt", printed([*psql, "-A"], "TABLE t"), None, "")
    yield Export("psql-footer.csv", printed([*psql, "-A"], "SELECT id FROM t"), None)


def from_mysql(client: list[str], folder: Path, table: Table) -> Iterator[Export]:
    run(client, "SET sql_mode = 'NO_BACKSLASH_ESCAPES';\n" + creation(table, "char(36)"))

    def outfile(file: str, options: str, truth: str, columns: str = "*") -> Export:
        def write(target: Path) -> None:
            run(client, f"SELECT {columns} FROM t INTO OUTFILE '{folder}/out' {options}")
            target.write_bytes((folder / "out").read_bytes())
            (folder / "out").unlink()

        return Export(file, write, truth, BARE if columns == "*" else "")

    commas = "FIELDS TERMINATED BY ','"
    enclosed = BARE + " --escape backslash --quote double"
    yield outfile("default.tsv", "", f"{BARE} {COPY_TEXT}")
    yield outfile("one-column.txt", "", COPY_TEXT, "id")
    yield outfile("commas.csv", commas, f"{BARE} {COPY_TEXT}")
    yield outfile("enclosed.csv", commas + " ENCLOSED BY '\"'", enclosed)
    yield outfile("enclosed.tsv", "FIELDS ENCLOSED BY '\"'", enclosed)
    crlf = " OPTIONALLY ENCLOSED BY '\"' LINES TERMINATED BY '\\r\\n'"
    yield outfile("optionally-enclosed.csv", commas + crlf, enclosed)
    batch = f"{NAMED} {COPY_TEXT} --null NULL"
    yield Export("batch.tsv", printed([*client, "-B"], "TABLE t"), batch)
    one = printed([*client, "-B"], "SELECT id FROM t")
    yield Export("batch-one-column.txt", one, batch + " --delimiter tab", "")
    yield Export("boxed.txt", printed([*client, "-t"], "SELECT id FROM t"), None, "")
