#!/usr/bin/env bash
# Part 0/2 has the PATHs a and b, and fails before it has listed them, as S3 is away. It is run again with a alone, which must be refused. Needs MINIO.
# CONTROL=1: the failed run had listed them.
# Run from the root of a built checkout, with PORT..PORT+39 free. Exit 1: the fault is there; 0: it is gone; 2: the steps could not be taken.
set -u
P=${PORT:?}
PC=$PWD/bin/permacode
CONTROL=${CONTROL:-}
CONTROL=${CONTROL#0}
W=$(mktemp -d) && cd "$W" || exit 2
export TMPDIR=$W XDG_STATE_HOME=$W/state PERMACODE_CLUSTER=127.0.0.1:$P PERMACODE_LOCAL=1
unset PERMACODE_CREDENTIAL
trap '{ for j in $(jobs -pr); do kill -KILL $j; done; wait; } 2>/dev/null; "$PC" cluster stop --dir "$W/cluster" >/dev/null 2>&1; cd /; rm -rf "$W"' EXIT
pc() { "$PC" "$@"; }
must() { "$@" || {
  echo "SETUP FAILED: $*" >&2
  exit 2
}; }
must pc cluster start --dir cluster --base-port $P --nodes 1 --node-memory 384m --no-worker >/dev/null
must pc create d --shards 1 --replicas 1
export AWS_EC2_METADATA_DISABLED=true AWS_ENDPOINT_URL=http://127.0.0.1:$((P + 10)) AWS_REGION=us-east-1 AWS_ACCESS_KEY_ID=tester AWS_SECRET_ACCESS_KEY=tester-secret
unset AWS_PROFILE AWS_SESSION_TOKEN
s3() { curl -fsS -m 30 --aws-sigv4 aws:amz:us-east-1:s3 -u tester:tester-secret -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' -X "$1" "$AWS_ENDPOINT_URL/${2//=/%3D}" "${@:3}"; }
put() { must s3 PUT "lake/$1" --data-binary "$(printf '%s\n' user "${@:2}")"; }
await() {
  local last=$((SECONDS + 60))
  until "$@" >/dev/null 2>&1; do
    ((SECONDS < last)) || return 1
    sleep .2
  done
}
mkdir minio
must test -x "${MINIO:-}"
MINIO_BROWSER=off MINIO_UPDATE=off MINIO_ROOT_USER=tester MINIO_ROOT_PASSWORD=tester-secret \
  "$MINIO" server minio --address 127.0.0.1:$((P + 10)) --console-address 127.0.0.1:$((P + 11)) --certs-dir certs >minio.log 2>&1 &
must await s3 PUT lake
for x in a b c; do put h/$x/$x.csv u$x; done
load() { pc load d "$@" --column user --id hour --out coded; }
if [[ -z $CONTROL ]]; then
  AWS_MAX_ATTEMPTS=1 AWS_ENDPOINT_URL=http://127.0.0.1:$((P + 39)) load s3://lake/h/{a,b} --part 0/2
else load s3://lake/h/{a,b} --part 0/2 --timeout 2 --cluster 127.0.0.1:$((P + 39)); fi
load s3://lake/h/a --part 0/2 --timeout 15 &
other=$!
load s3://lake/h/c --part 1/2 --timeout 15
wait $other
pc bitmap coded --column user_code --out users || {
  echo "OK: refused"
  exit 0
}
echo "FAULT: the hour passes for whole with $(pc count users) of 3 users"
exit 1
