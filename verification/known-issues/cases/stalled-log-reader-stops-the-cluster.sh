#!/usr/bin/env bash
# A node's output goes to a pipe that nobody reads, and the node waits at its next line of log. Here
# the only voter meets that as it starts. Among three, one that meets it as it is elected keeps the lead.
# Right: it goes on without its log. CONTROL=1 leaves room in the pipe.
source verification/known-issues/cases/lib/common.sh

mkfifo n0.log
exec 3<>n0.log
start_cluster
kill -TERM $node
wait $node
# This ends once the pipe is full.
[[ $CONTROL ]] || dd if=/dev/zero of=n0.log bs=1 oflag=nonblock 2>/dev/null
start_node 0
pc load d - --timeout 30 --memory 256m <<<ann && right
cat <&3 >/dev/null &
must pc load d - --timeout 180 --memory 256m <<<ann
fault "the node took no load until its log was read again"
