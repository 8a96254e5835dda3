#!/usr/bin/env bash
# A node's log goes to a pipe that nobody reads. Once the node has something to log, it stops
# answering. If it leads the catalog it keeps the lead, so one node shows what happens to three.
# Right: it goes on without its log. CONTROL=1 leaves room in the pipe.
source verification/known-issues/cases/lib/common.sh

mkfifo n0.log
exec 3<>n0.log
start_cluster
# This fails once the pipe is full.
[[ $CONTROL ]] || dd if=/dev/zero of=n0.log bs=1 oflag=nonblock 2>/dev/null
start_node 1
has_joined() { pc status --timeout 5 2>&1 | grep -q $(address 1); }
within 25 has_joined && pc create e --shards 1 --replicas 1 --timeout 20 && right
cat <&3 >/dev/null &
await has_joined
fault "commands failed until the log was read again"
