#!/usr/bin/env bash
# Hours share a folder. A file is delivered again under another name, and appended under a new id. It exits with 0, and readers get every row twice.
# FORM=beside: it lies beside the first, and the same command is run again.
# Cause: Change compares inputs by name. Fingerprints are not compared across ids, since two hours may have equal files.
# Right: no row is written twice, or a refusal. CONTROL=1 leaves out the second delivery.
set -u
P=${PORT:?}
PC=${PERMACODE:-$PWD/bin/permacode}
PY=${PYTHON:-python3}
CONTROL=${CONTROL:-}
FORM=${FORM:-renamed}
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
csv in/a.csv $(seq -f 'user-%gx' 1000)
job() { pc load d "$1" --column user --out coded "${@:2}"; }
case $FORM in
beside)
  must job in
  [[ -n $CONTROL ]] || cp in/a.csv in/a-again.csv
  job in
  ;;
renamed)
  must job in --append --id run-1
  [[ -n $CONTROL ]] || mv in/a.csv in/a-again.csv
  job in --append --id run-2
  ;;
*)
  must job in --append --id run-1
  id=run-2
  [[ -n $CONTROL ]] && id=run-1
  job in --append --id $id --revision 2
  ;;
esac
echo "--- The second run exits with $?."
ls coded
must pc decode d coded --column user_code --out plain
rows=$(cat plain/*.csv | grep -c '^user-')
echo "--- A reader gets $rows rows. The input has 1000."
[[ $rows == 2000 ]] && fault "every row is there twice"
must test $rows == 1000
echo OK
