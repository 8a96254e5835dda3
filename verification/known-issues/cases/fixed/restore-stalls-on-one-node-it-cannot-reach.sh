#!/usr/bin/env bash
# One node of four is cut off from the operator's machine, though not from the other nodes. `load` and `backup` from there go on. `restore` makes no progress,
# however often it is run, and blames every node, while `status` shows all four up.
# Cause: only a shard's first holder that the leader finds fit reads the backup, and the others copy from it (Repair). The command's own failure to reach
# it is swallowed as "anotherHolderTakesOver" (LocalCarrier), and nobody does.
# Right: another holder is fed. Needs cc. CONTROL=1 leaves the restore uncut.
set -u
P=${PORT:?}
PC=$PWD/bin/permacode
PY=${PYTHON:-python3}
CONTROL=${CONTROL:-}
CONTROL=${CONTROL#0}
W=$(mktemp -d) && cd "$W" && W=$(pwd -P) || exit 2
export TMPDIR=$W XDG_STATE_HOME=$W/state PERMACODE_LOCAL=1
unset PERMACODE_CREDENTIAL PERMACODE_WITNESS
trap '{ for j in $(jobs -pr) $(jobs -ps); do kill -KILL $j; done; wait; } 2>/dev/null; cd /; rm -rf "$W"' EXIT
declare -A pid
pc() { timeout 100 "$PC" "$@"; }
must() { "$@" || {
  echo "SETUP FAILED: $*" >&2
  exit 2
}; }
fault() {
  echo "FAULT: $*"
  exit 1
}
await() {
  local last=$((SECONDS + ${WAIT:-60}))
  until "$@" >/dev/null 2>&1; do
    ((SECONDS < last)) || return 1
    sleep .3
  done
}
ads() {
  local i
  for i; do echo 127.0.0.1:$((P + i)); done | paste -sd,
}
up() {
  local i
  for i; do
    "$PC" node --data n$i --listen $(ads $i) --seeds $PERMACODE_CLUSTER --memory 384m --http $(ads $((i + 10))) ${OPTIONS:-} >>n$i.log 2>&1 &
    pid[$i]=$!
  done
}
crash() {
  local i
  for i; do
    kill -KILL ${pid[$i]}
    wait ${pid[$i]}
    unset "pid[$i]"
  done 2>/dev/null
}
must cc -shared -fPIC -DCUT=$((P + 3)) -xc - -o cut.so -ldl <<'C'
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
int connect(int fd, const unsigned char *to, unsigned length) {
  if ((to[0] == 2 || to[0] == 10) && to[2] * 256 + to[3] == CUT) { errno = EHOSTUNREACH; return -1; }
  return ((typeof(connect) *)dlsym(RTLD_NEXT, "connect"))(fd, to, length); }
C
export PERMACODE_CLUSTER=$(ads 0 1 2)
OPTIONS="--repair-after 10s"
up 0 1 2 3
must pc init
all_up() { pc status | grep -q '4 of 4'; }
must await all_up
must pc create d --shards 16 --as bytes
seq -f user%g 5000 >ids.txt
cut=$W/cut.so
cut_off() { LD_PRELOAD=$cut pc "$@"; }
must cut_off load d ids.txt
must cut_off backup d --to bk
must cut_off drop d --confirm d
[[ -z $CONTROL ]] || cut=
for seconds in 60 15; do cut_off restore d --from bk --timeout $seconds && {
  must pc encode d ids.txt --out - >/dev/null
  echo OK
  exit 0
}; done
cut_off status
fault "the restore reached two holders of every shard, and never finished"
