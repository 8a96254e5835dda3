#!/usr/bin/env bash
# A standby's lease runs from the start of a listing of every dictionary's erasures. With 30,000 of
# them, at 200 ms for each thousand, the listing outlasts the lease, and it decodes nothing. The
# proxy plays those lists by holding up each listing of the whole folder for 6 s.
# Right: it decodes. CONTROL=1 holds up none.
source verification/known-issues/cases/lib/common.sh
source "$LIB/store.sh"

start_store <<'PY'
import os, time, urllib.parse
def answer(request):
    prefix = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(request.path).query)).get("prefix", "")
    if prefix.endswith("/erasures/") and os.path.exists("many-lists"): time.sleep(6)
    return request.forward()
PY
export PERMACODE_WITNESS=s3://lake/witness
AWS_ENDPOINT_URL=$STORE start_cluster
must pc load d - --memory 256m <<<ann
must pc load d - --memory 256m <<<bob
must pc erase d - --confirm d --memory 256m <<<ann
must pc backup d --to backup
export PERMACODE_CLUSTER=$(address 1) XDG_STATE_HOME=$W/standby
start_node 1
pc init --timeout 180 &>said || must pc init --confirm "$(grep -oP -m 1 -e '--confirm \K\w+' said)"
must pc restore d --from backup --replicas 1
decodes() { pc decode d - --out - --memory 256m --timeout 20 <<<2 2>said | grep -q bob; }
await decodes
[[ $CONTROL ]] || touch many-lists
# Its last lease has then run out.
sleep 10
decodes && right
fault "$(tail -1 said)"
