# shellcheck shell=bash
# What the scripts of open bugs share. They run from the root of a checkout, on ports from PORT, in
# a folder that is deleted at their end. docs/testing.md says what their exit statuses mean.
set -u
ROOT=$PWD PC=$PWD/bin/permacode P=${PORT:?}
LIB=$ROOT/verification/known-issues/cases/lib
export CONTROL=${CONTROL:-}
W=$(mktemp -d) && cd "$W" && W=$(pwd -P) && mkdir witness || exit 2
export TMPDIR=$W XDG_STATE_HOME=$W/state PERMACODE_CLUSTER=127.0.0.1:$P PERMACODE_LOCAL=1
export PERMACODE_WITNESS=$W/witness PERMACODE_JAVA_OPTS=-Dpermacode.rehearsal=off
unset PERMACODE_CREDENTIAL PERMACODE_CATALOGS
trap 'exec 2>/dev/null; kill -KILL $(jobs -pr); wait; cd /; rm -rf "$W"' EXIT

pc() { "$PC" "$@"; }

address() { echo 127.0.0.1:$((P + $1)); }

# A step that only prepares, and whose failure is therefore not the bug.
must() {
  "$@" >>steps.log 2>&1 && return
  echo "A step failed: $*"
  tail -5 steps.log
  exit 2
}

fault() {
  echo "FAULT: $*"
  exit 1
}

right() {
  echo OK
  exit 0
}

# Repeats a command until it succeeds, for at most $1 seconds.
within() {
  local last=$((SECONDS + $1))
  until "${@:2}"; do
    ((SECONDS < last)) || return 1
    sleep 0.2
  done
}

# The same, with time enough for a crowded machine.
await() { must within 180 "$@"; }

runs() { jobs -pr | grep -qx $1; }

# Starts node $1 with any further options. Its process is then $!.
start_node() {
  "$PC" node --data n$1 --listen $(address $1) --seeds $PERMACODE_CLUSTER --memory 384m "${@:2}" >>n$1.log 2>&1 &
}

create() { must pc create $1 --shards 1 --replicas 1 --as bytes --timeout 180; }

# A cluster of one node, with the dictionary d. Options are the node's.
start_cluster() {
  start_node 0 "$@"
  node=$!
  must pc init --timeout 180
  create d
}
