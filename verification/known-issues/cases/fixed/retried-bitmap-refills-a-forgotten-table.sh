#!/usr/bin/env bash
# A day's table of bitmaps is deleted and forgotten. A retry of its `bitmap` exits with 0, and its users are counted again, with no `--reopen`. The manual says that
# such a folder "takes no rows". Cause: runs that sum up skip Change.checkFloors. Right: a refusal, and a count of 1. CONTROL=1 leaves out the retry.
# Run from the root of a built checkout, with PORT..PORT+39 free. Exit 1: the fault is there; 0: it is gone; 2: the steps could not be taken.
set -u
P=${PORT:?}
PC=$PWD/bin/permacode
PY=${PYTHON:-python3}
CONTROL=${CONTROL:-}
CONTROL=${CONTROL#0}
W=$(mktemp -d) && cd "$W" && W=$(pwd -P) || exit 2
export TMPDIR=$W XDG_STATE_HOME=$W/state PERMACODE_CLUSTER=127.0.0.1:$P PERMACODE_LOCAL=1
unset PERMACODE_CREDENTIAL
trap '{ for j in $(jobs -pr); do kill -KILL $j; done; wait; } 2>/dev/null; cd /; rm -rf "$W"' EXIT
pc() { "$PC" "$@"; }
must() { "$@" || {
  echo "SETUP FAILED: $*" >&2
  exit 2
}; }
fault() {
  echo "FAULT: $*"
  exit 1
}
csv() {
  mkdir -p "$(dirname "$1")"
  printf '%s\n' user "${@:2}" >"$1"
}
"$PC" node --data n0 --listen $PERMACODE_CLUSTER --seeds $PERMACODE_CLUSTER --memory 384m >n0.log 2>&1 &
must pc init >/dev/null
must pc create d --shards 1 --replicas 1 >/dev/null
csv events/day=1/a.csv ann bob cy
csv events/day=2/a.csv dee
table() { pc bitmap coded/day=$1 --column user_code --table --out tables/day=$1; }
for d in 1 2; do
  must pc load d events/day=$d --column user --out coded/day=$d
  must table $d
done
must test "$(pc count tables)" = 4
rm -r tables/day=1
must pc forget tables/day=1
must test "$(pc count tables)" = 1
[[ $CONTROL ]] || table 1
got=$(pc count tables)
echo "--- The tables have ${got:-no count of} users."
[[ $got != 4 ]] || fault "a retry brought the forgotten day back"
echo OK
