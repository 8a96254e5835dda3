#!/usr/bin/env bash
# A dictionary is replaced by its grown copy while `export --follow` is in a round. The follower ends
# with "It was dropped".
# Right: it goes on with the copy. CONTROL=1 replaces it between two rounds.
source verification/known-issues/cases/lib/common.sh
source "$LIB/tables.sh"
source "$LIB/store.sh"

start_cluster
# A round's first write waits here, so that the round can't end before the dictionary is replaced.
start_store <<'PY'
import os, time
def answer(request):
    if request.command in ("PUT", "POST") and not os.environ["CONTROL"]:
        open("writing", "w").close()
        while not os.path.exists("replaced"): time.sleep(0.1)
    return request.forward()
PY
keep_tables_in s3://lake/tables
must pc load d - --memory 256m <<<ann
must pc hold d
must pc backup d --to backup
must pc restore grown --from backup --shards 2 --replicas 1
"$PC" export d --out $CODED --follow --every 1 --memory 512m >follower.log 2>&1 &
follower=$!
has_begun() { [[ -e writing ]] || grep -q '^Brought' follower.log; }
await has_begun
must pc replace d --with grown
must pc resume d
touch replaced
must pc load d - --memory 256m <<<bob
has_gone_on() { grep -q 'version 2' follower.log; }
has_settled() { has_gone_on || ! runs $follower; }
await has_settled
has_gone_on && right
must grep -q dropped follower.log
fault "$(tail -1 follower.log)"
