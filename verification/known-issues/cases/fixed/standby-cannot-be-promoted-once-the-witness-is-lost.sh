#!/usr/bin/env bash
# A value is erased on the original after the last backup, and the standby hides it. Then the main region and the witness are lost.
# 'resume --nothing-lost' asked for --erase-again but did not take it, and every other resume waited for the witness, so nothing could promote the standby.
# It was also refused to a client that had seen a later load, and its version kept the standby from catching up.
# Right: the recipe of docs/copies.md promotes it. Run from the root of a built checkout, with PORT..PORT+39 free. Exit 1: the fault is there; 0: it is gone; 2: the steps could not be taken.
set -u
P=${PORT:?} PC=$PWD/bin/permacode
W=$(mktemp -d) && cd "$W" && W=$(pwd -P) || exit 2
export TMPDIR=$W XDG_STATE_HOME=$W/state PERMACODE_LOCAL=1 AWS_EC2_METADATA_DISABLED=true
unset PERMACODE_CREDENTIAL PERMACODE_WITNESS AWS_PROFILE AWS_SESSION_TOKEN
trap '{ for j in $(jobs -pr) $(jobs -ps); do kill -KILL $j; done; wait; } 2>/dev/null; cd /; rm -rf "$W"' EXIT
must() { "$@" || {
  echo "SETUP FAILED: $*" >&2
  exit 2
}; }
fault() {
  echo "FAULT: $*"
  exit 1
}
ad() { echo 127.0.0.1:$((P + $1)); }
declare -A pid
mkdir witness
up() {
  "$PC" node --data n$1 --listen $(ad $1) --seeds $(ad $1) --memory 384m --witness "${WITNESS:-$W/witness}" >>n$1.log 2>&1 &
  pid[$1]=$!
}
down() {
  kill -TERM ${pid[$1]}
  wait ${pid[$1]} 2>/dev/null
  unset "pid[$1]"
}
on() {
  echo "[$SECONDS s] @$*" >&2
  PERMACODE_CLUSTER=$(ad $1) timeout 100 "$PC" "${@:2}"
}
found() {
  up $1
  said=$(on $1 init 2>&1) || must on $1 init --confirm "$(grep -oP -- '--confirm \K\w+' <<<"$said" | head -1)"
}
found 0
found 1
must on 0 create d --shards 2 --replicas 1 --as bytes
printf '%s\n' ann bob | must on 0 load d -
must on 0 backup d --to bk
must on 1 restore d --from bk
echo eve | must on 0 load d -
must on 0 backup d --to bk
echo fay | must on 0 load d -
echo ann >e.txt
must on 0 erase d e.txt --confirm d --purge-within 30d
seq 2 | must on 1 decode d - --out -
sleep 3
down 0
down 1
rm -r witness
mkdir new
WITNESS=$W/new up 1
sleep 5
on 1 resume --nothing-lost 2>why && fault "an erasure was given up unasked"
must grep -q -- --erase-again why
on 1 resume --nothing-lost --erase-again || fault "the advice can't be followed"
echo cat | on 1 load d - --out - --timeout 6 && fault "the copy gives codes before it is told the highest"
on 1 restore d --from bk || fault "it can no longer catch up"
on 1 resume d && fault "the code that this client has seen would be given again"
must on 1 resume d --after 1000
must on 1 resume d
must on 1 erase d e.txt --confirm d
[[ $(echo cat | on 1 load d - --out -) == 1001 ]] || fault "the next code is not 1001"
seq 2 | on 1 decode d - --out - | grep -x ann && fault "the erasure could not be repeated"
echo OK
