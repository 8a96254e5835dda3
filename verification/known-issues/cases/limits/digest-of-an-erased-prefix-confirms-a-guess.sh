#!/usr/bin/env bash
# After the erasure of Margarethe_Oberholzer7, a node's files still have a digest of the name, which takes no seed to compute.
# Cause: the catalog keeps the first few prefixes and domains as SealedText, and an erasure doesn't touch them.
# Right: of an erased value only its tombstone remains. CONTROL=1 makes the dictionary --as bytes, which keeps no spellings.
# Run from a built checkout, with PORT..PORT+39 free. Exit 1: the fault is there; 0: it is not; 2: the steps could not be taken.
set -u
PC=$PWD/bin/permacode
W=$(mktemp -d) && cd "$W" || exit 2
export TMPDIR=$W XDG_STATE_HOME=$W/state PERMACODE_CLUSTER=127.0.0.1:${PORT:?} PERMACODE_LOCAL=1
unset PERMACODE_CREDENTIAL PERMACODE_WITNESS
trap '"$PC" cluster stop --dir "$W/cluster" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
must() { "$PC" "$@" || exit 2; }
must cluster start --dir cluster --base-port $PORT --nodes 1 --node-memory 384m --no-worker
must create d --shards 1 --replicas 1 ${CONTROL:+--as bytes}
echo Margarethe_Oberholzer7 >one.txt
must load d one.txt
must erase d one.txt --confirm d --json >said
grep -q '"found":1,.*"state":"gone"' said || exit 2
must cluster stop --dir cluster
# SealedText keeps these digits of the MD5 as they are.
guess=$(printf margarethe_oberholzer | md5sum | cut -c19-32)
if grep -ral $guess cluster; then
  echo "FAULT: these files confirm a guess of the erased name"
  exit 1
fi
echo OK
