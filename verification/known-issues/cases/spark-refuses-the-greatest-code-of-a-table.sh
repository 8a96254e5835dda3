#!/usr/bin/env bash
# Spark answers max(code) of an Iceberg table from its statistics, and decoding that is refused as
# "not verified".
# Right: the newest value. CONTROL=1 turns Iceberg's pushdown of aggregates off.
source verification/known-issues/cases/lib/common.sh
source "$LIB/tables.sh"

start_cluster
spark_job <<'PY'
sql("create table events using iceberg as select concat('u', id) user_id from range(10)")
assert load()[0] == 0
if CONTROL: spark.conf.set("spark.sql.iceberg.aggregate-push-down.enabled", "false")
try: got = rows("select permacode_decode(max(user_id_code), 'd') from coded")
except Exception as refusal:
    assert "verified" in str(refusal), refusal
    got = str(refusal)[:400]
verdict(got == rows("select user_id from coded where user_id_code = 10"), str(got))
PY
