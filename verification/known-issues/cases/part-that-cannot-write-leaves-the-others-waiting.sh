#!/usr/bin/env bash
# One of two parts can't make its --out, and exits at once. The other, which is waiting for it, is not told, and waits out its --timeout.
# Cause: the command opens its FolderOutlet before LoadTask.run, outside PendingLoads.takingInput, which tells the other parts of a refusal.
# Right: the other part is told, as it is with CONTROL=1, where the part's input is missing instead.
set -u
P=${PORT:?}
PC=${PERMACODE:-$PWD/bin/permacode}
PY=${PYTHON:-python3}
CONTROL=${CONTROL:-}
FORM=${FORM:-}
W=$(mktemp -d) && cd "$W" && W=$(pwd -P) || exit 2
export TMPDIR=$W XDG_STATE_HOME=$W/state PERMACODE_CLUSTER=127.0.0.1:$P PERMACODE_LOCAL=1 AWS_EC2_METADATA_DISABLED=true
unset PERMACODE_CREDENTIAL
trap '{ for j in $(jobs -pr) $(jobs -ps); do kill -KILL $j; done; wait; } 2>/dev/null; cd /; [[ -n ${KEEP:-} ]] && echo "kept $W" || rm -rf "$W"' EXIT
pc() { "$PC" "$@"; }
must() { "$@" || {
  echo "SETUP FAILED: $*"
  exit 2
}; }
fault() {
  echo "FAULT: $*"
  exit 1
}
await() {
  local last=$((SECONDS + 90))
  until "$@" >/dev/null 2>&1; do
    ((SECONDS < last)) || return 1
    sleep .02
  done
}
csv() {
  mkdir -p "$(dirname "$1")"
  printf '%s\n' user "${@:2}" >"$1"
}
users() {
  rm -rf bits
  pc bitmap "$@" --column user_code --out bits >/dev/null && pc count bits
} # Prints nothing if the reader refuses.
"$PC" node --data n0 --listen $PERMACODE_CLUSTER --seeds $PERMACODE_CLUSTER --memory 384m >n0.log 2>&1 &
NODE=$!
must pc init >/dev/null
must pc create d --shards 1 --replicas 1 >/dev/null
csv in0/a.csv ann
csv in1/b.csv bob
if [[ -n $CONTROL ]]; then rm -r in1; else touch disk1; fi
part() { pc load d in$1 --column user --id hour-7 --part $1/2 --out disk$1/coded --timeout 40; }
open() { pc status --json | grep -q hour-7; }
part 0 2>err &
RUN=$!
must await open
part 1
status=$?
must test $status != 0
start=$SECONDS
wait $RUN
other=$?
waited=$((SECONDS - start))
cat err
echo "--- Part 1 exits with $status. Part 0 exits with $other, $waited s later."
((waited > 15)) && ! grep -qE 'disk1|in1' err && fault "part 0 waited out its timeout"
echo OK
