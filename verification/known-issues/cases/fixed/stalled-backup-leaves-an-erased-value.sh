#!/usr/bin/env bash
# A backup to S3 stalls as it sends a part. A value is erased, and the next backup rewrites the prefix and exits with 0. The first run's request then arrives, and that run
# is cut off and killed. The erased value is in the backup again, in plain text, until some later run, which a dictionary with no more loads never gets.
# Cause: only the stalled run itself (BackupFolder.tidyAfter) or a later run deletes a late part, and its bytes are readable with no key that the rewrite could destroy.
# Right: no erased bytes are in a backup after the next run (docs/erasing.md, "What remains"). CONTROL=1 lets the first run end by itself.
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
unset AWS_PROFILE AWS_SESSION_TOKEN
mkdir -p minio/lake
must test -x "${MINIO:-}"
export AWS_ENDPOINT_URL=http://$(ad 10) AWS_REGION=us-east-1 AWS_ACCESS_KEY_ID=tester AWS_SECRET_ACCESS_KEY=tester-secret AWS_EC2_METADATA_DISABLED=true
MINIO_BROWSER=off MINIO_UPDATE=off MINIO_ROOT_USER=tester MINIO_ROOT_PASSWORD=tester-secret "$MINIO" server minio --address $(ad 10) --console-address $(ad 11) --certs-dir certs >minio.log 2>&1 &
pid[10]=$!
cat >proxy.py <<'END'
import asyncio, os, re, sys
port = int(sys.argv[1])
async def pipe(source, sink, is_request):
    try:
        while data := await source.read(65536):
            if is_request and re.match(rb'PUT \S*-[0-9a-f]{16}\.', data):
                open('stalled', 'w').close()
                while not os.path.exists('go'): await asyncio.sleep(.05)
            elif is_request and re.match(rb'(GET|PUT|HEAD|DELETE|POST) /', data) and os.path.exists('cut'): break
            sink.write(data); await sink.drain()
    except OSError: pass
    await asyncio.sleep(2); sink.close()
async def serve(r, w):
    r2, w2 = await asyncio.open_connection('127.0.0.1', port + 10)
    await asyncio.gather(pipe(r, w2, True), pipe(r2, w, False))
async def main(): await (await asyncio.start_server(serve, '127.0.0.1', port + 12)).serve_forever()
asyncio.run(main())
END
"$PY" proxy.py $P 2>proxy.log &
pid[12]=$!
must curl -sf --noproxy '*' --retry 60 --retry-delay 1 --retry-all-errors http://$(ad 10)/minio/health/cluster
soon() {
  local i
  for i in {1..300}; do
    "$@" && return
    sleep .1
  done
  return 1
}
SECRET=Zq7xK2mWv9RtYb4Nc8LpHs3Jd6Fg
kept() { grep -rlaF $SECRET minio/lake; }
at 0
up 0
must pc init
must holds 90 'len(up)==1'
must pc create d --shards 1 --replicas 1
must code $SECRET
AWS_ENDPOINT_URL=http://$(ad 12) "$PC" backup d --to s3://lake/bk --local &
pid[9]=$!
must soon test -e stalled
echo $SECRET >gone.txt
must pc erase d gone.txt --confirm d
must pc backup d --to s3://lake/bk --local
! kept || exit 2
if [[ -n $CONTROL ]]; then
  touch go
  wait ${pid[9]}
  unset 'pid[9]'
else
  touch cut go
  soon kept
  crash 9
fi
! kept || fault "the erased value is in the backup, after an erase and a backup that both exited with 0"
echo OK
