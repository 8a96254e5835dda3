#!/usr/bin/env bash
# With --own-files, a worker's part is its rank among the workers' ids, and an id is a digest of its first seed, --listen address and roots.
# So a worker that returns with another address, first seed or --root can renumber the others. The same command is then refused,
# and the next revision loads the hour.
# CONTROL=1 restarts the worker with the same options. It needs root, for a mount namespace for each worker's disk.
set -u
PC=$PWD/bin/permacode PORT=${PORT:?} D=$(mktemp -d)
declare -A P
export TMPDIR=$D XDG_STATE_HOME=$D/state PERMACODE_LOCAL=1
cd $D || exit 2
trap 'kill ${P[@]}; wait; $PC cluster stop --dir $D/c >/dev/null 2>&1; rm -rf $D' EXIT
$PC cluster start --dir c --nodes 1 --base-port $PORT --node-memory 384m --no-worker >/dev/null || exit 2
export PERMACODE_CLUSTER=$(cat c/address)
$PC create u --replicas 1 >/dev/null || exit 2
mkdir data
for m in 1 2; do
  mkdir -p m$m/in
  (
    echo v
    seq -f "m$m-%g" 100
  ) >m$m/in/m$m.csv
done
order() { $PC status --json | ${PYTHON:-python3} -c 'import json,sys; print(*[w["address"] for w in sorted(json.load(sys.stdin)["workers"], key=lambda w: w["id"])])'; }
start() {
  local m=$1
  shift
  : >w$m.log
  unshare -m sh -c "mount --bind m$m data && exec \"\$@\"" sh $PC worker --memory 512m --root $D/data --listen 127.0.0.1:$((PORT + 20 + m)) "$@" >w$m.log 2>&1 &
  P[$m]=$!
  for _ in $(seq 200); do
    grep -q Taking w$m.log && return
    sleep .2
  done
  exit 2
}
load() { $PC load u $D/data/in --column v --on-workers --own-files --expect-workers 2 --id hour-7 --out $D/data/out "$@"; }
count() {
  rm -rf b
  $PC bitmap m1/out m2/out --column v_code --out b >/dev/null && $PC count b
}
start 1
start 2
before=$(order)
load && [[ $(count) == 200 ]] || exit 2
if [[ ${CONTROL:-} ]]; then
  kill ${P[2]}
  wait ${P[2]}
  start 2
else # The workers get one more root. About every second name changes their order.
  for k in $(seq 12); do
    mkdir more$k
    for m in 1 2; do
      kill ${P[$m]}
      wait ${P[$m]}
      start $m --root $D/more$k
    done
    [[ $(order) == "$before" ]] || break
  done
  [[ $(order) != "$before" ]] || exit 2
fi
load
rerun=$?
load --revision 2 || exit 1
users=$(count)
echo "the rerun exits with $rerun; the next revision counts: ${users:-refused}"
[[ $users == 200 && $rerun == "$([[ ${CONTROL:-} ]] && echo 0 || echo 1)" ]]
