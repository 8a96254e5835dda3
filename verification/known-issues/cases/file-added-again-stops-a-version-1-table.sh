#!/usr/bin/env bash
# Two commits of a table of format version 1 add one file. The load is refused for "one file twice
# in one commit", and Spark refuses the compaction that this advises.
# Right: it loads. CONTROL=1 uses format version 2.
source verification/known-issues/cases/lib/common.sh
source "$LIB/tables.sh"

start_cluster
spark_job <<'PY'
sql("select id, concat('u', id) user_id from range(10)").write.parquet(HERE + "/hive")
sql(f"create table events (id bigint, user_id string) using iceberg tblproperties ('format-version' = '{2 if CONTROL else 1}')")
for _ in range(2):
    sql(f"call lake.system.add_files(table => 'db.events', source_table => '`parquet`.`{HERE}/hive`', check_duplicate_files => false)")
status, said = load()
assert status == 0 or "twice" in said
verdict(status == 0 and rows("select id from coded") == rows("select id from events"), said[:300] or "other rows")
PY
