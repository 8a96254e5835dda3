#!/usr/bin/env bash
# A migrated Hive table has timestamps with no zone, stored as INT96. Once it has a delete file,
# each load fails with "OffsetDateTime cannot be cast to LocalDateTime".
# Right: the delete is applied. CONTROL=1 gives the column a zone.
source verification/known-issues/cases/lib/common.sh
source "$LIB/tables.sh"

start_cluster
spark_job <<'PY'
spark.conf.set("spark.sql.parquet.outputTimestampType", "INT96")
sql("select id, concat('u', id) user_id, timestamp_seconds(1767225600 + id) ts from range(10)").write.parquet(HERE + "/hive")
sql(f"""create table events (id bigint, user_id string, ts {'timestamp' if CONTROL else 'timestamp_ntz'})
    using iceberg tblproperties ('write.delete.mode' = 'merge-on-read')""")
sql(f"call lake.system.add_files('db.events', '`parquet`.`{HERE}/hive`')")
sql("delete from events where id = 5")
status, said = load()
assert status == 0 or "OffsetDateTime" in said
verdict(status == 0 and rows("select id, ts from coded") == rows("select id, ts from events"), said[:300] or "other rows")
PY
