#!/usr/bin/env bash
# The voter's disk goes back to before an erasure, which the other nodes tell of. The stopped dictionary is dropped and its older backup restored: nothing asks for --erase-again.
# Right: the value stays erased. CONTROL=1 leaves the voter's disk alone.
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
SEEDS=$(ad 0)
up 0
up 1
up 2
found 0
for _ in $(seq 20); do if on 0 create d --shards 1 --replicas 3; then break; else sleep 1; fi; done
must code 0 ann
must on 0 backup d --to bk
end TERM 0
cp -a n0 snapshot
up 0
must erase 0 ann
if [[ -z $CONTROL ]]; then
  end TERM 0
  rm -rf n0
  cp -a snapshot n0
  up 0
  for _ in $(seq 20); do if on 0 status | grep 'are stopped'; then break; else sleep 1; fi; done
fi
must on 0 drop d --confirm d
for _ in 1 2 3; do
  sleep 2
  on 0 restore d --from bk && break
done
on 0 resume d --after 10
on 0 resume d
[[ $(echo 1 | on 0 decode d - --out - --timeout 10) == *ann* ]] && fault "nothing asked for --erase-again, and the erased value decodes"
echo OK
