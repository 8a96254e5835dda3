#!/usr/bin/env bash
# A load is refused for a second spelling, and advises `alter --as integer`. That is refused too, if
# the dictionary holds another spelling of one of its nulls.
# Right: the advice works. CONTROL=1 holds no such spelling.
source verification/known-issues/cases/lib/common.sh

start_cluster
must pc create ids --shards 1 --replicas 1
must pc alter ids --null 0
must pc load ids - --exact --memory 256m <<<"${CONTROL:-00}"
printf '%s\n' 7 007 | pc load ids - --memory 256m 2>said
advice=$(grep -oP -m 1 'permacode \Kalter ids --as \w+' said | head -1)
[[ $advice ]] || right
pc $advice 2>refusal && right
fault "$(<refusal)"
