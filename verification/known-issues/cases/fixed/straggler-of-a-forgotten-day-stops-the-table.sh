#!/usr/bin/env bash
# Hours are their own --out. Retention deletes and forgets day 1. A late retry of one of its hours is rightly refused, but leaves a note, so readers refuse the whole table.
# FORM=back: the hour was at revision 2. Once the note is forgotten as the message says ("if they are not wanted"), the next retry exits 0 and the forgotten rows are back.
# Cause: FolderOutlet.wouldBeMissed ignores a forgotten folder above; Change.checkFloors heeds it only while head.number() == 0, and forget NOTE writes entry 1.
# Right: the table stays readable, without day 1. CONTROL=1 forgets the hour, not the day.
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
load() { pc load d "ev/$1" --column user --out "coded/$1" "${@:2}"; }
R=1
[[ $FORM == back ]] && R=2
for x in day={1,2}/hour=0; do
  csv ev/$x/a.csv "u$x"
  must load $x --revision $R
done
GONE=coded/day=1
if [[ -n $CONTROL ]]; then
  csv ev/day=1/hour=1/a.csv uday=2/hour=0
  must load day=1/hour=1
  GONE=$GONE/hour=0
fi
rm -r $GONE
must pc forget $GONE
must test "$(users coded)" = 1
load day=1/hour=0 --revision $R 2>err && fault "the straggler was taken"
cat err
if [[ $FORM == back ]]; then
  note=$(grep -o 'permacode forget [^ )]*' err | cut -d' ' -f3)
  [[ -z $note ]] || must pc forget "$note"
  load day=1/hour=0 --revision $R
fi
count=$(users coded)
[[ $count == 1 ]] || fault "users: ${count:-refused}; day 2 alone has 1"
echo OK
