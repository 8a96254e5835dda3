#!/usr/bin/env bash
# A new node dies just after it is admitted, before it has stored its id. The operator drains it, and 'status' shows no replicas on it. When its service starts it again,
# with the same folder, the drain is undone and it is given replicas. With one replica, it then has the only copy of some strings, though the operator was told that it may go.
# Cause: Admissions.isUnchanged takes any Join without an id for a new machine, and a node stores nothing of itself before it joins.
# Right: it stays drained. CONTROL=1 kills the node once it has stored its id.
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
at 0
up 0
must pc init
must holds 90 'len(up)==1'
must pc create d --shards 8 --replicas 1
seq 100 | sed 's/.*/u&x/' >ids.txt
must pc load d ids.txt --memory 256m
if [[ -n $CONTROL ]]; then
  up 1
  must holds 60 'len(up)==2'
  must pc drain $(ad 1)
  must holds 90 "1 not in n or n[1]['replicas']==0"
  crash 1
else
  # strace only times the kill: at the first touch of the file that is to become 'identity'.
  strace -D -f -qq -o trace -P "$W/n1/data/identity.tmp" -P "$W/n1/data/identity.new" -e trace=openat -e inject=openat:signal=SIGKILL \
    "$PC" node --data "$W/n1" --listen $(ad 1) --seeds $SEEDS --memory 320m --witness "$WITNESS" >>n1.log 2>&1 &
  pid[1]=$!
  for i in {1..600}; do
    grep -qs 'killed by SIGKILL' trace && break
    sleep .1
  done
  must grep -q 'killed by SIGKILL' trace
  crash 1
  must pc drain $(ad 1)
fi
must holds 60 "1 not in n or n[1]['replicas']==0"
up 1
must holds 60 '1 in up'
holds 15 "n[1]['replicas']>0 and whole"
pc status
! holds 2 "not n[1]['draining']" || fault "the drain was undone"
echo OK
