#!/usr/bin/env bash
# A credential may use only the dictionary 'd'. One of three nodes is cut off from the others, and 'd' is renamed to 'private', which ends that credential's right to it.
# Through the node that is cut off, it still decodes the values, for as long as the cut lasts.
# Cause: the limit is checked against the name in the node's own topology, which has no lease.
# Right: a --dictionary credential goes by present names. CONTROL=1 leaves the cut out.
# It needs root, for a network namespace of its own.
[[ -n ${INSIDE:-} ]] || {
  unshare -n true || exit 2
  INSIDE=1 exec unshare -n bash "$0"
}
ip link set lo up || exit 2
# Run from the checkout, with PORT..PORT+39 free. Exit 1: the fault is there; 0: it is not; 2: the steps could not be taken.
set -u
P=${PORT:?}
PC=${PERMACODE:-$PWD/bin/permacode}
PY=${PYTHON:-python3}
W=$(mktemp -d)
export TMPDIR=$W XDG_STATE_HOME=$W/state
cd "$W" || exit 2
declare -A pid
unset PERMACODE_CREDENTIAL PERMACODE_WITNESS
CONTROL=${CONTROL:-}
FORM=${FORM:-}
WITNESS=$W/witness
mkdir witness
ad() { echo 127.0.0.1:$((P + $1)); }
ads() {
  local i
  for i; do ad $i; done | paste -sd,
}
at() {
  SEEDS=$(ads "$@")
  export PERMACODE_CLUSTER=$SEEDS
}
up() {
  local i
  for i; do
    "$PC" node --data n$i --listen $(ad $i) --seeds $SEEDS --memory 320m ${WITNESS:+--witness "$WITNESS"} >>n$i.log 2>&1 &
    pid[$i]=$!
  done
}
sig() {
  local i
  for i in "${@:2}"; do kill -$1 ${pid[$i]} 2>/dev/null; done
}
end() {
  local i
  sig "$@"
  for i in "${@:2}"; do
    wait ${pid[$i]} 2>/dev/null
    unset "pid[$i]"
  done
}
stop() { end TERM "$@"; }
crash() { end KILL "$@" 2>/dev/null; }
trap 'crash "${!pid[@]}"; [[ -n ${KEEP:-} ]] && echo "kept $W" || rm -rf "$W"' EXIT
pc() { XDG_STATE_HOME=$(mktemp -d) timeout 100 "$PC" "$@"; } # Each call is a client that remembers nothing, as in a new container.
must() { "$@" || {
  echo "SETUP FAILED: $*"
  exit 2
}; }
fault() {
  echo "FAULT: $*"
  exit 1
}
# holds SECONDS EXPRESSION: waits until a Python expression about status is true. s is the status, and n its nodes by number.
holds() {
  local last=$((SECONDS + $1))
  while ((SECONDS < last)); do
    pc status --json --timeout 3 2>/dev/null | "$PY" -c "
import json,sys; s=json.load(sys.stdin); n={int(x['address'].split(':')[1])-$P:x for x in s['nodes']}
up={i for i in n if n[i]['up']}; voters={i for i in n if n[i]['voter']}
whole=s['ready'] and not any(x['shards_degraded'] or x['replicas_to_move'] for x in s['dictionaries']); clean=whole and not s['problems']
sys.exit(not($2))" 2>/dev/null && return
    sleep .5
  done
  return 1
}
leader() { pc status --json | "$PY" -c "import json,sys; print(int(json.load(sys.stdin)['leader'].split(':')[1])-$P)"; }
code() { echo "$1" | pc load ${D:-d} - --out - --memory 256m --timeout 20 "${@:2}" | grep -x '[0-9][0-9]*'; } # Loads one string, and prints its code.
snap() {
  local i
  mkdir -p $1
  sig STOP "${@:2}"
  for i in "${@:2}"; do
    cp -a n$i $1/
    ln n$i/catalog/log $1/log$i 2>/dev/null
  done
  sig CONT "${@:2}"
} # snap NAME NODE...
# As with a snapshot of the device, each log is the very same file again.
rollback() {
  local i
  for i in "${@:2}"; do
    rm -rf n$i
    cp -a $1/n$i .
    [[ ! -e $1/log$i ]] || {
      cat $1/n$i/catalog/log >$1/log$i
      ln -f $1/log$i n$i/catalog/log
    }
  done
}
# Each node runs in a group of its own, by which its calls are told from the clients'.
up() {
  local i
  for i; do
    setpriv --regid $((61000 + i)) --clear-groups "$PC" node --data n$i --listen $(ad $i) --seeds $SEEDS --memory 320m --witness "$WITNESS" >>n$i.log 2>&1 &
    pid[$i]=$!
  done
}
cut_off_0() { nft "table inet cut { chain out { type filter hook output priority 0; meta skgid 61001-61009 tcp dport $P drop; meta skgid 61000 tcp dport $((P + 1))-$((P + 9)) drop; }; }"; }
up() {
  local i
  for i; do
    setpriv --regid $((61000 + i)) --clear-groups "$PC" node --data n$i --listen $(ad $i) --seeds $SEEDS --memory 320m --witness "$WITNESS" --credential keys/node.pem >>n$i.log 2>&1 &
    pid[$i]=$!
  done
}
must pc credential init --dir keys
must pc credential issue team --role read --dictionary d --dir keys
export PERMACODE_CREDENTIAL=$W/keys/admin.pem
at 0 1 2
up 0 1 2
must pc init
must holds 90 'clean and len(up)==3'
must pc create d --shards 12
seq 12 | sed 's/.*/secret-&-x/' >values.txt
must pc load d values.txt --memory 256m
must holds 60 clean
must pc verify d
if [[ -z $CONTROL ]]; then
  must cut_off_0
  must holds 60 'up=={1,2}'
fi
must pc rename d private
must pc list
for c in {1..12}; do
  echo $c | pc decode d - --version 1 --out - --timeout 5 --credential keys/team.pem >>said 2>&1
  grep -q secret said && break
done
uniq said
! grep -q secret said || fault "the credential decodes a dictionary that it may no longer use"
echo OK
