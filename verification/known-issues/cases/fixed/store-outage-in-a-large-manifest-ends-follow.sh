#!/usr/bin/env bash
# The store goes away while `load --follow` is in the middle of a manifest that takes more than one
# request to read. The follower ends with a Java trace.
# Right: it outlasts the outage. CONTROL=1 begins the outage at the manifest's first request.
source verification/known-issues/cases/lib/common.sh
source "$LIB/tables.sh"
source "$LIB/store.sh"

start_cluster
start_store <<'PY'
import os, re
START = "0-" if os.environ["CONTROL"] else "[1-9]"
def answer(request):
    if os.path.exists("outage") and request.key.endswith("-m0.avro") and re.match("bytes=" + START, request.headers.get("Range", "")):
        open("met", "w").close()
        return None
    return request.forward()
PY
keep_tables_in s3://lake/tables
export PYICEBERG_CATALOG__LAKE__S3__ENDPOINT=$STORE PYICEBERG_CATALOG__LAKE__S3__REGION=us-east-1
pyiceberg '
rows = [{"day": i // 2, "user_id": f"u{i}", **{f"c{c}": os.urandom(8).hex() for c in range(100)}} for i in range(400)]
lake.create_table("db.events", pyarrow.Table.from_pylist(rows).schema).update_spec().add_identity("day").commit()
append(*rows)'
touch outage
"$PC" load d $EVENTS --column user_id --out $CODED --follow --every 1 --memory 512m >follower.log 2>&1 &
follower=$!
await test -e met
has_settled() { grep -q 'Trying again' follower.log || ! runs $follower; }
await has_settled
grep -q 'Trying again' follower.log && right
fault "$(head -1 follower.log)"
