"""Tables with every feature that could make a copy of their files read wrongly."""

from dataclasses import dataclass

from lake import Lake

USER = "if(id % 11 = 0, null, concat('u', id % 97))"
TIME = "timestamp_seconds(1767225600 + id % 3 * 43200)"
MERGE_ON_READ = ", 'write.delete.mode'='merge-on-read'"
NESTED = """, cast(id as int) n, named_struct('a', id % 50, 'b', array('x', 'y')) s, map('k', id) m,
  cast(id / 4 as decimal(12, 2)) d, if(id = 5, double('NaN'), id / 2) f"""


@dataclass(frozen=True)
class Job:
    source: str
    column: str
    drops_values: bool = False

    @property
    def code(self) -> str:
        return self.column.replace(".", "_") + "_code"

    @property
    def target(self) -> str:
        return f"{self.source}_{self.code}{'_only' * self.drops_values}"

    @property
    def dictionary(self) -> str:
        return self.column.replace(".", "_")


JOBS = [
    Job("plain1", "uid"),
    Job("evolved", "who"),
    Job("evolved", "who", True),
    Job("evolved", "s.a"),
    Job("evolved", "s.a", True),
    Job("copied3", "uid"),
    Job("positions2", "uid"),
    Job("vectors3", "uid", True),
    Job("orc", "uid"),
    Job("avro", "uid"),
    Job("hive", "who"),
    Job("hive", "who", True),
    Job("hive", "campaign"),
    Job("hive", "campaign", True),
    Job("defaults3", "who"),
    Job("variant3", "uid"),
    Job("scattered", "uid"),
    Job("reused", "uid"),
]


def events(first: int, more: str = "") -> str:
    return f"select id, {USER} uid, {TIME} ts {more} from range({first}, {first + 3000}, 1, 1)"


def create(lake: Lake, name: str, version: int, properties: str = "", more: str = "") -> None:
    lake.sql(f"""create table {name} using iceberg partitioned by (hours(ts)) tblproperties (
        'format-version'='{version}', 'write.parquet.row-group-size-bytes'='2048' {properties})
        as {events(0, more)}""")


def create_all(lake: Lake) -> None:
    sql = lake.sql
    create(lake, "plain1", 1)
    create(lake, "evolved", 2, more=NESTED)
    for change in [
        "add column late bigint",
        "drop column d",
        "rename column uid to who",
        "alter column n type bigint",
        "add column s.c string",
        "add partition field bucket(2, who)",
        "replace partition field ts_hour with days(ts)",
    ]:
        sql(f"alter table evolved {change}")
    sql(f"""insert into evolved select id, {USER}, {TIME}, id,
        named_struct('a', id, 'b', array('z'), 'c', 'c'), map('k', id), 1.5, -id
        from range(3000, 6000)""")
    create(lake, "copied3", 3)
    sql("update copied3 set uid = 'changed' where id % 300 = 0")
    sql(f"insert into copied3 {events(3000)}")
    sql("update copied3 set uid = 'again' where id = 3001")
    create(lake, "positions2", 2, MERGE_ON_READ)
    create(lake, "vectors3", 3, MERGE_ON_READ)
    for name in ["positions2", "vectors3"]:
        sql(f"delete from {name} where uid = 'u5' and id % 3 = 1 or id % 3 = 0")
    create(lake, "orc", 2, ", 'write.format.default'='orc'", NESTED)
    create(lake, "avro", 2, ", 'write.format.default'='avro'", NESTED)
    create_imported(lake)
    create(lake, "defaults3", 3)
    iceberg = lake.iceberg()
    lake.table("defaults3").updateSchema().addColumn(
        "who",
        iceberg.types.Types.StringType.get(),
        None,
        iceberg.expressions.Expressions.lit("nobody"),
    ).commit()
    sql(f"insert into defaults3 {events(3000, ', ' + USER)}")
    create(lake, "variant3", 3, MERGE_ON_READ, ", parse_json(concat('{\"a\":', id, '}')) v")
    sql("delete from variant3 where id = 7")
    create(lake, "scattered", 2, ", 'write.object-storage.enabled'='true'")
    # Its files have a column by the new one's name, and another by the loaded one's.
    create(lake, "reused", 2, more=", -id uid_code, concat('other', id % 5) other")
    for change in [
        "drop column uid_code",
        "rename column uid to old",
        "rename column other to uid",
    ]:
        sql(f"alter table reused {change}")


def create_imported(lake: Lake) -> None:
    """Its files have no field ids, and lack the column that they are partitioned by."""
    files = f"{lake.folder}/hive"
    lake.sql(events(0, ", concat('c', id % 2) campaign")).write.partitionBy("campaign").parquet(
        files
    )
    lake.sql("""create table hive (campaign string, gone int, ts timestamp, uid string, id bigint)
        using iceberg partitioned by (campaign)
        tblproperties ('write.delete.mode'='merge-on-read')""")
    lake.sql("alter table hive drop column gone")
    lake.sql(f"call lake.system.add_files('db.hive', '`parquet`.`{files}`')")
    lake.sql("alter table hive rename column uid to who")


def change_all(lake: Lake) -> None:
    """Upkeep of sources and targets, and more rows."""
    lake.sql("delete from hive where id = 8")
    lake.sql(f"insert into plain1 {events(3000)}")
    for name in ["copied3", "evolved_who_code"]:
        lake.compact(name)
    for name in ["plain1", "plain1_uid_code", "copied3", "evolved_who_code"]:
        lake.sql(f"call lake.system.expire_snapshots('db.{name}', timestamp '2200-01-01')")
