#!/usr/bin/env bash
# A REST catalog vends keys that expire, and names the endpoint that renews them. The load never
# asks that, so a step that outlasts its keys fails, with advice about keys that are not in use.
# Right: it loads, or the message names the catalog's keys. CONTROL=1 lets them last.
source verification/known-issues/cases/lib/common.sh
source "$LIB/tables.sh"
source "$LIB/store.sh"

start_cluster
# The proxy is the catalog too. A table's first keys have expired when a data file is read.
start_store <<'PY'
import json, os, re, sqlite3, subprocess, time
STORE, expiring = os.environ["STORE"], set()

def curl(service, *words):
    return subprocess.check_output(["curl", "-fsS", "--aws-sigv4", "aws:amz:us-east-1:" + service, "-u", "tester:tester-secret", *words], text=True)

def vend(seconds):
    granted = curl("sts", "-d", "Action=AssumeRole&Version=2011-06-15", STORE + "/")
    key, secret, token = (re.search(f"<{tag}>(.*?)<", granted)[1] for tag in ["AccessKeyId", "SecretAccessKey", "SessionToken"])
    if seconds == 0: expiring.add(token)
    return {"storage-credentials": [{"prefix": "s3://lake/tables", "config": {"s3.access-key-id": key, "s3.secret-access-key": secret,
        "s3.session-token": token, "s3.session-token-expires-at-ms": str(int(time.time() + seconds) * 1000)}}]}

def catalog(path):
    if path == "/v1/config": return {"defaults": {}, "overrides": {}}
    if path.endswith("/credentials"): return vend(3600)
    [(place,)] = sqlite3.connect("catalog.db", timeout=60).execute("select metadata_location from iceberg_tables where table_name = 'events'")
    return vend(3600 if os.environ["CONTROL"] else 0) | {
        "metadata-location": place, "config": {"client.refresh-credentials-endpoint": path[1:] + "/credentials"},
        "metadata": json.loads(curl("s3", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", STORE + place[len("s3:/"):]))}

def answer(request):
    if request.key.startswith("/v1/"): return 200, [("Content-Type", "application/json")], json.dumps(catalog(request.key)).encode()
    if request.key.endswith(".parquet") and request.headers.get("X-Amz-Security-Token") in expiring: return request.refuse(400, "ExpiredToken")
    return request.forward()
PY
keep_tables_in s3://lake/tables
add_events ann
printf 'spark.sql.catalog.far.%s\n' type=rest uri=$AWS_ENDPOINT_URL >>catalogs.properties
pc load d iceberg://far/db.events --column value --out $CODED --memory 512m 2>said && right
must grep -qi expired said
grep -qE 'catalog|vended|--step-size' said && right
fault "$(<said)"
