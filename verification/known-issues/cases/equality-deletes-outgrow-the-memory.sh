#!/usr/bin/env bash
# A small table has equality deletes of two million keys. Its load runs out of memory.
# Right: it loads, or is refused for its deletes. CONTROL=1 has 20,000 keys.
source verification/known-issues/cases/lib/common.sh
source "$LIB/tables.sh"

start_cluster
spark_job <<'PY'
sql("create table events using iceberg as select md5(cast(id as string)) key, concat('u', id) user_id from range(1000)")
# Its file has the key under the same field id, so it serves as equality deletes.
sql(f"create table keys using iceberg as select md5(cast(id as string)) key from range(100, {20_000 if CONTROL else 2_000_000})")
iceberg = spark._jvm.org.apache.iceberg
events = iceberg.spark.Spark3Util.loadIcebergTable(spark._jsparkSession, "lake.db.events")
ids = spark.sparkContext._gateway.new_array(spark._jvm.int, 1)
ids[0] = 1
change = events.newRowDelta()
for path, size, count in rows("select file_path, file_size_in_bytes, record_count from lake.db.keys.files"):
    change.addDeletes(iceberg.FileMetadata.deleteFileBuilder(events.spec()).ofEqualityDeletes(ids)
        .withPath(path).withFileSizeInBytes(size).withRecordCount(count).withFormat("parquet").build())
change.commit()
status, said = load(memory="256m")
if status == 0: verdict(rows("select count(*) from coded") == [(100,)], "other rows")
assert "delete" in said or "memory" in said.lower()
verdict("delete" in said, said[:300])
PY
