#!/usr/bin/env bash
# After `alter --as uuid` on a dictionary that holds one id in upper case, no --no-decode credential can load or encode anything in it, for good.
# The manual takes from such a credential only decoding, exports, backups and loads that must survey. The gateway goes on serving the same credential.
# Cause: ValueReader.strays (ValueReader) decodes the rule's strays with the caller's own credential before it reads any row, and LimitCheck refuses that.
# Right: the load and the encode give the codes that they gave before. CONTROL=1 has that id in lower case, as the others are.
set -u
P=${PORT:?}
PC=$PWD/bin/permacode
CONTROL=${CONTROL:-0}
W=$(mktemp -d) && W=$(cd "$W" && pwd -P) && cd "$W" || exit 2
mkdir tmp state
export TMPDIR=$W/tmp XDG_STATE_HOME=$W/state PERMACODE_LOCAL=1
unset PERMACODE_CREDENTIAL PERMACODE_WITNESS
declare -A pid
ad() { echo 127.0.0.1:$((P + $1)); }
stop() {
  local i
  for i; do kill -KILL "${pid[$i]}"; done
  for i; do
    wait "${pid[$i]}"
    unset "pid[$i]"
  done
} 2>/dev/null
trap 'stop "${!pid[@]}"; cd /; rm -f /tmp/permacode-$EUID/127.0.0.1-$P.*.lock; rm -rf "$W"' EXIT
as() {
  local who=$1
  shift
  "$PC" "$@" --credential "$W/keys/$who.pem"
}
must() { "$@" >>log 2>&1 || {
  echo "Set-up failed: $*"
  tail -5 log
  exit 2
}; }
soon() {
  local last=$((SECONDS + $1))
  shift
  until "$@"; do
    ((SECONDS < last)) || return 1
    sleep .5
  done
}
fault() {
  echo "FAULT: $*"
  exit 1
}
must "$PC" credential init --dir keys
export PERMACODE_CLUSTER=$(ad 0)
"$PC" node --data n0 --listen "$(ad 0)" --seeds "$(ad 0)" --credential keys/node.pem --memory 384m >n0.log 2>&1 &
pid[node]=$!
must as admin init --timeout 120
must "$PC" credential issue job --role load --no-decode --dir keys
must as admin create users --shards 2 --replicas 1 --as bytes
for i in $(seq 200); do printf '%08x-9f3c-4b7e-a1d2-%012x\n' $((i * 19088743)) $((i * 1250999896491)); done >hour.txt
if [[ $CONTROL == 1 ]]; then echo abcdef01-2345-4678-9abc-def012345678; else echo ABCDEF01-2345-4678-9ABC-DEF012345678; fi >odd.txt
must as job load users hour.txt odd.txt
must as job encode users hour.txt --out before
must as admin alter users --as uuid
must as load load users hour.txt # So nothing is left to survey.
as job load users hour.txt >said 2>&1
loaded=$?
as job encode users hour.txt --out after >>said 2>&1
encoded=$?
cut -c1-200 said
((loaded || encoded)) && grep -q -- --no-decode said && fault "the job's load exits with $loaded and its encode with $encoded"
((loaded == 0 && encoded == 0)) && cmp before/hour.txt after/hour.txt || exit 2
echo "No fault."
