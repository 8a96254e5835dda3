"""Holds each target against the same queries on its source's strings."""

from base64 import b64decode
from collections import defaultdict

from awkward import Job
from lake import Lake
from pyroaring import BitMap64
from readers import Reader, UnreadableError, in_order


def expect(found: object, wanted: object, what: str) -> None:
    if found != wanted:
        raise AssertionError(f"{what}: found {str(found)[:300]}, and wanted {str(wanted)[:300]}")


def check_coded(lake: Lake, job: Job, labels_table: str, erased: dict[str, int]) -> None:
    """The labels must be up to date. An erased value keeps its code, and has no label."""
    source = lake.spark.table(job.source)
    if job.drops_values:
        outer, _, inner = job.column.partition(".")
        source = (
            source.withColumn(outer, source[outer].dropFields(inner))
            if inner
            else source.drop(outer)
        )
    row = f"to_json(struct({', '.join(source.columns)}))"
    # Tiny splits, so that each row group is found by its offset.
    target = lake.spark.read.option("split-size", "1").table(job.target)
    expect(target.columns, [*source.columns, job.code], f"{job.target}'s columns")
    found = target.selectExpr(row, "id", job.code).collect()
    expect(
        sorted(it[0] for it in found),
        sorted(it[0] for it in source.selectExpr(row).collect()),
        job.target,
    )

    labels = dict(lake.rows(f"select value, code from {labels_table}"))
    expect(erased.keys() & labels.keys(), set(), "erased values in the labels")
    labels |= erased
    values = lake.rows(f"select id, cast({job.column} as string) from {job.source}")
    wanted = [(id, None if value is None else labels[value]) for id, value in values]
    expect(
        sorted(((it[1], it[2]) for it in found), key=repr),
        sorted(wanted, key=repr),
        f"{job.target}'s codes",
    )

    # Spark answers these from the statistics.
    codes = [code for _, code in wanted if code is not None]
    expect(
        lake.rows(
            f"select min({job.code}), max({job.code}), count({job.code}), count(*)"
            f" from {job.target}"
        ),
        [(min(codes, default=None), max(codes, default=None), len(codes), len(wanted))],
        f"{job.target}'s statistics",
    )
    for code in codes[:1]:
        matches = lake.rows(f"select count(id) from {job.target} where {job.code} = {code}")
        expect(matches, [(codes.count(code),)], f"{job.target}'s filter")
    if job.source.endswith("3"):
        lineage = lake.rows(f"select _row_id, _last_updated_sequence_number from {job.target}")
        own = lake.rows(
            f"select sequence_number from lake.db.{job.target}.entries where status < 2"
        )
        expect(len({it[0] for it in lineage}), len(found), f"{job.target}'s row ids")
        expect({it[1:] for it in lineage} - set(own), set(), f"{job.target}'s row lineage")


def check_counts(
    lake: Lake, bitmaps: str, source: str, column: str, groups: dict[str, str]
) -> None:
    """The groups are the bitmaps' columns, each with the SQL that gives it from the source."""
    total = lake.rows(f"select count(distinct {column}) from {source}")[0][0]
    expect(int(lake.run("count", f"@{bitmaps}")), total, f"the count of {bitmaps}")
    for name, expression in groups.items():
        wanted = lake.rows(
            f"select cast({expression} as string), count(distinct {column})"
            f" from {source} group by 1"
        )
        found = [
            (it["group"][name], it["count"])
            for it in lake.report("count", f"@{bitmaps}", "--by", name)
        ]
        expect(sorted(found, key=repr), wanted, f"{bitmaps} by {name}")
        expect(
            lake.rows(f"select distinct {name} from {bitmaps} where length(bitmap) > 0"),
            lake.rows(f"select distinct {expression} from {source}"),
            f"{bitmaps}'s column {name}",
        )
        for value, count in [it for it in wanted if it[0] is not None][-1:]:
            where = f"{name}='{value}'"
            expect(
                int(lake.run("count", f"@{bitmaps}", "--where", where)),
                count,
                f"{bitmaps} where {where}",
            )


def check_in(reader: Reader, lake: Lake, job: Job, labels: str, erased: dict[str, int]) -> bool:
    """One engine against itself. It returns False if that can't read the source."""
    what = f"{job.target} in {reader}"
    others = [it for it in lake.spark.table(job.target).columns if it != job.code]
    if job.drops_values:
        others = [it for it in others if it != job.column.partition(".")[0]]
    try:
        rows = reader.rows(job.source, others)
        values = reader.rows(job.source, ["id", job.column])
    except UnreadableError as failure:
        print(f"{reader} can't read {job.source}: {str(failure)[:200]}", flush=True)
        return False
    expect(repr(reader.rows(job.target, others)), repr(rows), what)

    codes = dict(reader.rows(labels, ["value", "code"])) | erased
    wanted = in_order((id, None if value is None else codes[str(value)]) for id, value in values)
    expect(reader.rows(job.target, ["id", job.code]), wanted, f"the codes of {what}")
    # A filter passes over files and row groups by their statistics.
    for code in {choose(it for _, it in wanted if it is not None) for choose in [min, max]}:
        expect(
            reader.rows(job.target, ["id", job.code], f"{job.code} = {code}"),
            [row for row in wanted if row[1] == code],
            f"a filter on {what}",
        )
    expect(
        reader.distinct(job.target, job.code, "ts"),
        reader.distinct(job.source, job.column, "ts"),
        f"the distinct counts of {what}",
    )
    return True


def check_bitmaps_in(reader: Reader, bitmaps: str, by: str, source: str, column: str) -> None:
    sets: dict[object, BitMap64] = defaultdict(BitMap64)
    for group, cell in reader.rows(bitmaps, [by, "bitmap"]):
        sets[group] |= BitMap64.deserialize(
            b64decode(cell) if isinstance(cell, str) else bytes(cell)
        )
    expect(
        in_order((group, len(members)) for group, members in sets.items()),
        reader.distinct(source, column, by),
        f"{bitmaps} in {reader}",
    )


def check_is_its_snapshot(reader: Reader, lake: Lake, job: Job) -> bool:
    """Whatever runs meanwhile, the target has the rows of the source's snapshot that it names.

    It returns False if that can't be told, since the target moved on or the snapshot expired.
    """
    named = lake.source_snapshot_of(job.target)
    found = reader.rows(job.target, ["id", job.column, job.code])
    if named != lake.source_snapshot_of(job.target):
        return False
    what = f"{job.target} in {reader}, against snapshot {named}"
    pairs = {row[1:] for row in found}
    sizes = [len({pair[0] for pair in pairs}), len({pair[1] for pair in pairs})]
    expect(sizes, [len(pairs)] * 2, f"the values and the codes of {what}")
    try:
        wanted = reader.rows(job.source, ["id", job.column], snapshot=named)
    except UnreadableError:
        if named in lake.snapshots_of(job.source):
            raise
        return False
    expect(in_order(row[:2] for row in found), wanted, what)
    return True
