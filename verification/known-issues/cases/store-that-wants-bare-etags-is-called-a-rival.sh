#!/usr/bin/env bash
# The witness's store refuses an If-Match that has the right ETag in quotes, as Ceph's gateway is
# reported to. No dictionary can be made, and a cluster that doesn't exist is blamed.
# Right: it works, or the message names If-Match. CONTROL=1 lets the store take quotes.
source verification/known-issues/cases/lib/common.sh
source "$LIB/store.sh"

start_store <<'PY'
import os
def answer(request):
    if request.command == "PUT" and request.headers.get("If-Match", "").startswith('"') and not os.environ["CONTROL"]:
        return request.refuse(412, "PreconditionFailed")
    return request.forward()
PY
export PERMACODE_WITNESS=s3://lake/witness
start_node 0
must pc init --timeout 180
pc create d --shards 1 --replicas 1 --timeout 20 2>said && right
pc status &>>said
grep -q If-Match said && right
fault "$(<said)"
