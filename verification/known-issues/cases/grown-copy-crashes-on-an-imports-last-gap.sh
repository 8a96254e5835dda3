#!/usr/bin/env bash
# An import's highest code has no value, and so is retired. After `restore --shards`, decoding that
# code throws ArrayIndexOutOfBoundsException.
# Right: "Code 100 is retired", as the original says. CONTROL=1 puts the gap in the middle.
source verification/known-issues/cases/lib/common.sh

[[ $CONTROL ]] && gap=50 || gap=100
seq 100 | awk -v gap=$gap 'BEGIN { print "value,code" } { print ($1 == gap ? "" : "user" $1) "," $1 }' >pairs.csv
is_called_retired() {
  pc decode d - --out - --memory 256m <<<$gap &>said
  grep -q 'is retired' said
}
start_cluster
must pc import d pairs.csv --allow-gaps --memory 256m
must is_called_retired
must pc backup d --to backup
must pc restore grown --from backup --shards 8 --replicas 1
must pc replace d --with grown
must pc resume d
is_called_retired && right
must grep -q OutOfBounds said
fault "$(head -1 said)"
