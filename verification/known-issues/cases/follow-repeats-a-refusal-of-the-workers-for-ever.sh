#!/usr/bin/env bash
# The target of `load --follow --on-workers` lies outside its credential's --root. Each round commits
# a version, is refused, and says "Trying again".
# Right: it ends with status 1. CONTROL=1 gives the credential that root too.
source verification/known-issues/cases/lib/common.sh
source "$LIB/tables.sh"

[[ $CONTROL ]] && root=$W/lake || root=$W/lake/db
must pc credential init --dir keys
must pc credential issue job --role load --dictionary d --root "$root" --dir keys
export PERMACODE_CREDENTIAL=$W/keys/admin.pem
start_cluster --credential keys/node.pem
add_events ann
"$PC" worker --listen $(address 1) --root "$W/lake" --credential keys/node.pem --memory 384m >worker.log 2>&1 &
await grep -q Taking worker.log
"$PC" load d $EVENTS --column value --out iceberg://lake/other.coded --on-workers --follow --every 1 \
  --credential keys/job.pem --memory 512m >follower.log 2>&1 &
follower=$!
repeats() { grep -q -e '--root.*Trying again' follower.log; }
has_settled() { repeats || grep -q '^Brought' follower.log || ! runs $follower; }
await has_settled
repeats || right
fault "$(head -1 follower.log)"
