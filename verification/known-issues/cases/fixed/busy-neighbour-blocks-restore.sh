#!/usr/bin/env bash
# Two unrelated clusters share an S3 witness. One takes steady small loads. In the other, 150 ms from the store, create and load work, but 'restore' hangs and fails.
# Cause: a stranger's entry was replaced between each listing and its read.
# Right: it restores and resumes (history.md: "Clusters may share one"). CONTROL=1 leaves the neighbour idle.
# Run from a built checkout, with PORT..PORT+39 free, PYTHON, MINIO (and OLD5, a built 78d2137f, if used). Exit 1: the fault is there; 0: it is not; 2: the steps could not be taken.
set -u
P=${PORT:?}
PC=${PERMACODE:-$PWD/bin/permacode}
PY=${PYTHON:-python3}
W=$(mktemp -d)
export TMPDIR=$W XDG_STATE_HOME=$W/state PERMACODE_LOCAL=1
cd "$W" || exit 2
declare -A pid
unset PERMACODE_CREDENTIAL PERMACODE_WITNESS AWS_PROFILE AWS_SESSION_TOKEN
CONTROL=${CONTROL:-}
WITNESS=$W/witness
mkdir witness
ad() { echo 127.0.0.1:$((P + $1)); }
export AWS_ENDPOINT_URL=http://$(ad 10) AWS_REGION=us-east-1 AWS_ACCESS_KEY_ID=tester AWS_SECRET_ACCESS_KEY=tester-secret AWS_EC2_METADATA_DISABLED=true
up() {
  "$PC" node --data n$1 --listen $(ad $1) --seeds $(ad $1) --memory 384m --witness "$WITNESS" >>n$1.log 2>&1 &
  pid[$1]=$!
} # A cluster of one node
end() {
  local i
  for i in "${@:2}"; do
    kill -$1 ${pid[$i]}
    wait ${pid[$i]}
    unset "pid[$i]"
  done 2>/dev/null
}
trap 'end KILL "${!pid[@]}"; [[ -n ${KEEP:-} ]] && echo "kept $W" || rm -rf "$W"' EXIT
on() {
  echo "[$SECONDS s] cluster $1: ${*:2}" >&2
  PERMACODE_CLUSTER=$(ad $1) XDG_STATE_HOME=$W/state$1 "$PC" "${@:2}"
}
must() { "$@" || {
  echo "SETUP FAILED: $*"
  exit 2
}; }
fault() {
  echo "FAULT: $*"
  exit 1
}
found() {
  local said
  said=$(on $1 init 2>&1) || must on $1 init --confirm "$(grep -oP -- '--confirm \K[0-9a-zA-Z]+' <<<"$said" | head -1)"
}
code() { echo "$2" | on $1 load ${D:-d} - --out - --timeout 15 "${@:3}" | grep -x '[0-9][0-9]*'; }
mkdir minio
must test -x "${MINIO:-}"
MINIO_BROWSER=off MINIO_UPDATE=off MINIO_ROOT_USER=tester MINIO_ROOT_PASSWORD=tester-secret "$MINIO" server minio --address $(ad 10) --console-address $(ad 11) --certs-dir certs >minio.log 2>&1 &
pid[minio]=$!
must curl -fsS --retry 20 --retry-all-errors --retry-delay 1 --aws-sigv4 aws:amz:us-east-1:s3 -u tester:tester-secret -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' -X PUT $AWS_ENDPOINT_URL/lake 2>/dev/null
WITNESS=s3://lake/witness
# Another region: a TCP proxy that only delays each request by the seconds in the file 'delay'. It notes the request lines.
cat >far.py <<'E'
import asyncio,sys,time
async def pipe(r,w,slow):
    try:
        while b:=await r.read(65536):
            if slow and b.split(b' ')[0] in (b'GET',b'PUT',b'HEAD',b'DELETE',b'POST'):
                print('%.3f'%time.time(),b.split(b'\r')[0].decode(),flush=True); await asyncio.sleep(float(open('delay').read() or 0))
            w.write(b); await w.drain()
    except OSError: pass
    w.close()
async def serve(r,w):
    r2,w2=await asyncio.open_connection('127.0.0.1',int(sys.argv[1])+10); await asyncio.gather(pipe(r,w2,1),pipe(r2,w,0))
async def main(): await (await asyncio.start_server(serve,'127.0.0.1',int(sys.argv[1])+12)).serve_forever()
asyncio.run(main())
E
echo 0 >delay
"$PY" far.py $P >far.log &
pid[far]=$!
FAR=http://$(ad 12)
# One client that gets codes for new strings from a gateway, one call after another, while the file 'busy' is there.
cat >busy.py <<'E'
import sys,os,json,time,urllib.request as u
last=time.time()+280
for i in range(100000):
    while not os.path.exists('busy') and time.time()<last: time.sleep(.003)
    if time.time()>last: break
    try: print(json.load(u.urlopen(u.Request('http://%s/v1/get_or_assign'%sys.argv[1],json.dumps({'dictionary':sys.argv[2],'values':['a-%d'%i]}).encode(),{'Content-Type':'application/json'}),timeout=30))['codes'][0],'a-%d'%i,'%.3f'%time.time(),flush=True)
    except OSError as e: print(e,getattr(e,'read',str)(),file=sys.stderr,flush=True); time.sleep(.5)
E
busy() {
  touch given
  "$PC" gateway --cluster $(ad $1) --flight $(ad 20) --http $(ad 21) --memory 512m >gw.log 2>&1 &
  pid[gw]=$!
  "$PY" busy.py $(ad 21) $2 >given 2>busy.err &
  pid[busy]=$!
  touch busy
  for _ in $(seq 300); do
    (($(wc -l <given) > 150)) && return
    sleep .2
  done
  echo "no loads"
  exit 2
}
up 0
AWS_ENDPOINT_URL=$FAR up 1
found 0
found 1
must on 0 create other --shards 1 --replicas 1
must on 1 create d --shards 1 --replicas 1
must code 1 apple
must on 1 backup d --to bk
must on 1 drop d --confirm d
busy 0 other
echo ${DELAY:-0.15} >delay
[[ -z $CONTROL ]] || rm busy
must on 1 create e --shards 1 --replicas 1
D=e must code 1 works
n=$(wc -l <given)
t=$SECONDS
on 1 restore d --from bk --replicas 1 && on 1 resume d
rc=$?
echo "exit $rc after $((SECONDS - t)) s, in which the other cluster committed $(($(wc -l <given) - n)) loads"
((rc)) || {
  echo OK
  exit 0
}
on 1 status | cut -c1-400 | grep -v "^$"
rm -f busy
sleep 4
on 1 list
fault "restore or resume fails while an unrelated cluster on the same witness takes loads"
