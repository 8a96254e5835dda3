#!/usr/bin/env bash
# A restore is resumed on the same witness. The next erase on the original exits 1, but has committed: the value is gone there for good.
# Right: exit 0 or 3, or nothing committed (P15). CONTROL=1 runs status first, so that the original knows of its stop.
# Run from a built checkout, with PORT..PORT+39 free. Exit 1: the fault is there; 0: it is not; 2: the steps could not be taken.
set -u
P=${PORT:?}
PC=${PERMACODE:-$PWD/bin/permacode}
W=$(mktemp -d)
export TMPDIR=$W XDG_STATE_HOME=$W/state PERMACODE_LOCAL=1
cd "$W" || exit 2
declare -A pid
unset PERMACODE_CREDENTIAL PERMACODE_WITNESS
CONTROL=${CONTROL:-}
WITNESS=$W/witness
mkdir witness
ad() { echo 127.0.0.1:$((P + $1)); }
up() { # A cluster of one node, unless SEEDS is set
  "$PC" node --data n$1 --listen $(ad $1) --seeds ${SEEDS:-$(ad $1)} --memory 384m --witness "$WITNESS" >>n$1.log 2>&1 &
  pid[$1]=$!
}
end() {
  local i
  for i in "${@:2}"; do
    kill -$1 ${pid[$i]}
    wait ${pid[$i]}
    unset "pid[$i]"
  done 2>/dev/null
}
trap 'end KILL "${!pid[@]}"; rm -rf "$W"' EXIT
on() {
  echo "[$SECONDS s] cluster $1: ${*:2}" >&2
  PERMACODE_CLUSTER=$(ad $1) XDG_STATE_HOME=$W/state$1 "$PC" "${@:2}"
}
must() { "$@" || {
  echo "SETUP FAILED: $*"
  exit 2
}; }
fault() {
  echo "FAULT: $*"
  exit 1
}
found() {
  local said
  said=$(on $1 init 2>&1) || must on $1 init --confirm "$(grep -oP -- '--confirm \K[0-9a-zA-Z]+' <<<"$said" | head -1)"
}
code() { printf '%s\n' "${@:2}" | on $1 load ${D:-d} - --out - --timeout 15 | grep -x '[0-9][0-9]*'; }
mk() { must on $1 create ${D:-d} --shards 1 --replicas 1 "${@:2}"; }
erase() { printf '%s\n' "${@:2}" >erase.txt && on $1 erase ${D:-d} erase.txt --confirm ${D:-d}; }
up 0
up 1
found 0
found 1
mk 0
must code 0 ann
must on 0 backup d --to bk
must on 1 restore d --from bk --replicas 1
must on 1 resume d
[[ -z $CONTROL ]] || on 0 status | head -1
erase 0 ann
rc=$?
on 0 versions d
got=$(echo 1 | on 0 decode d - --out - --version 1 --timeout 10) || exit 2
[[ $rc == 1 && $got != *ann* ]] && fault "erase exited 1, and code 1 now decodes to '$got'"
echo "OK: exit $rc, '$got'"
