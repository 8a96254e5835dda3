#!/usr/bin/env bash
# A dictionary with no new code since its last resume fails over, and the restore erases a value. The original comes back at a new address; resume --nothing-lost passes, and the value is back for good.
# Right: the value stays erased. CONTROL=1 loads one string before the backup (no tie); CONTROL=address keeps the address.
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
printf 'v,c\nann,1\nbob,2\n' >pairs.csv
must on 0 import d pairs.csv --column v --code-column c
must on 0 resume d
[[ $CONTROL != 1 ]] || must code 0 cy
must on 0 backup d --to bk
end TERM 0
must on 1 restore d --from bk --replicas 1
must on 1 resume d
echo ann | must on 1 erase d - --confirm d --old-side-stopped
A=0
[[ $CONTROL == address ]] || {
  mv n0 n2
  A=2
}
up $A
sleep 6
on $A status | head -3
on $A resume --nothing-lost || {
  echo "OK: refused"
  exit 0
}
on 1 status | head -3
[[ $(echo 1 | on $A decode d - --out - --timeout 10) == *ann* ]] && fault "resume asked for no --erase-again, and the erased value decodes"
echo OK
