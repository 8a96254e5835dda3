#!/usr/bin/env bash
# A node is drained and stopped, and a worker later listens at its address. Every erase then waits
# out its timeout for that node, and exits with 3.
# Right: it exits with 0. CONTROL=1 leaves the address unused.
source verification/known-issues/cases/lib/common.sh

start_cluster
must pc load d - --memory 256m <<<ann
start_node 1
drained=$!
is_listed() { pc status | grep -q "^$(address 1)"; }
await is_listed
await pc drain $(address 1)
kill -TERM $drained
wait $drained
is_gone() { ! is_listed; }
await is_gone
if [[ ! $CONTROL ]]; then
  mkdir files
  "$PC" worker --listen $(address 1) --root "$W/files" --memory 256m >worker.log 2>&1 &
  await grep -q Taking worker.log
fi
pc erase d - --confirm d --timeout 15 --memory 256m <<<ann 2>said && right
fault "$(<said)"
