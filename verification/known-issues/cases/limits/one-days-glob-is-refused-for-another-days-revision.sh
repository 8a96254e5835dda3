#!/usr/bin/env bash
# Hours share one folder. Day 1 is at revision 1, and all of day 2's hours so far are at revision 2. `bitmap coded/2027-01-01-*` is refused for passing over day 2, which it could never match.
# The advice is to name the folder, which counts day 2 too, or --allow-incomplete, which ends all checks.
# Cause: Globs.checkNoneRestatedBeside blurs every number in the names, even those that all PATHs share.
# Right: day 1 is read. Sound work refused; plain use. CONTROL=1 leaves day 2 at revision 1.
set -u
P=${PORT:?}
PC=${PERMACODE:-$PWD/bin/permacode}
CONTROL=${CONTROL:-}
W=$(mktemp -d) && cd "$W" && W=$(pwd -P) || exit 2
export TMPDIR=$W XDG_STATE_HOME=$W/state PERMACODE_CLUSTER=127.0.0.1:$P PERMACODE_LOCAL=1 AWS_EC2_METADATA_DISABLED=true
unset PERMACODE_CREDENTIAL
trap '{ for j in $(jobs -pr); do kill -KILL $j; done; wait; } 2>/dev/null; cd /; rm -rf "$W"' EXIT
pc() { "$PC" "$@"; }
must() { "$@" || {
  echo "SETUP FAILED: $*"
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
load() { pc load d "in/$1" --column user --out "coded/$1" "${@:2}"; }
users() {
  rm -rf bits
  pc bitmap "$@" --column user_code --out bits >/dev/null && pc count bits
} # Prints nothing if the reader refuses.
"$PC" node --data n0 --listen $PERMACODE_CLUSTER --seeds $PERMACODE_CLUSTER --memory 384m >n0.log 2>&1 &
must pc init >/dev/null
must pc create d --shards 1 --replicas 1 >/dev/null
hour() {
  csv in/$1.csv u$1
  must pc load d in/$1.csv --column user --out coded --append --id "$@"
}
hour 2027-01-01-00
hour 2027-01-01-01
hour 2027-01-02-00
[[ -n $CONTROL ]] || hour 2027-01-02-00 --revision 2
[[ $(users coded/2027-01-01-*) == 2 ]] || fault "a whole day is refused"
echo OK
