#!/usr/bin/env bash
# No output can be written to a directory bucket (S3 Express One Zone), and no page excludes them.
# THE PROXY IMITATES one rule of AWS's (the API reference of ListObjectsV2): such a bucket lists only prefixes that end in a slash.
# Cause: S3Location lists other prefixes. Right: the load works. CONTROL=1 has the proxy take any prefix.
set -u
P=${PORT:?}
PC=$PWD/bin/permacode
PY=${PYTHON:-python3}
CONTROL=${CONTROL:-}
CONTROL=${CONTROL#0}
W=$(mktemp -d) && cd "$W" && W=$(pwd -P) || exit 2
export TMPDIR=$W XDG_STATE_HOME=$W/state PERMACODE_CLUSTER=127.0.0.1:$P PERMACODE_LOCAL=1 AWS_EC2_METADATA_DISABLED=true
unset PERMACODE_CREDENTIAL AWS_PROFILE AWS_SESSION_TOKEN
export AWS_ENDPOINT_URL=http://127.0.0.1:$((P + 10)) AWS_REGION=us-east-1 AWS_ACCESS_KEY_ID=tester AWS_SECRET_ACCESS_KEY=tester-secret
PROXY=http://127.0.0.1:$((P + 12))
trap '{ for j in $(jobs -pr) $(jobs -ps); do kill -KILL $j; done; wait; } 2>/dev/null; cd /; rm -rf "$W"' EXIT
pc() { "$PC" "$@"; }
must() { "$@" || {
  echo "SETUP FAILED: $*" >&2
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
    sleep .1
  done
}
csv() {
  mkdir -p "$(dirname "$1")"
  printf '%s\n' user "${@:2}" >"$1"
}
s3() { curl -fsS -m 30 --aws-sigv4 aws:amz:us-east-1:s3 -u tester:tester-secret -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' -X "$1" "http://127.0.0.1:$((P + 10))/$2" "${@:3}"; }
node() {
  "$PC" node --data n0 --listen $PERMACODE_CLUSTER --seeds $PERMACODE_CLUSTER --memory 384m "$@" >n0.log 2>&1 &
  must pc init >/dev/null
  must pc create d --shards 1 --replicas 1 >/dev/null
}
mkdir minio
must test -x "${MINIO:-}"
MINIO_BROWSER=off MINIO_UPDATE=off MINIO_ROOT_USER=tester MINIO_ROOT_PASSWORD=tester-secret \
  "$MINIO" server minio --address 127.0.0.1:$((P + 10)) --console-address 127.0.0.1:$((P + 11)) --certs-dir certs >minio.log 2>&1 &
must await s3 PUT lake
# A proxy in front of MinIO. Each request goes to `answer` in rules.py, which may call `forward`.
cat >proxy.py <<'PY'
import http.client, http.server, sys, urllib.parse, rules
class Proxy(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    def log_message(self, *_): pass
    def forward(self):
        store = http.client.HTTPConnection("127.0.0.1", int(sys.argv[2])); store.request(self.command, self.path, self.body, dict(self.headers))
        answer = store.getresponse(); return answer.status, answer.getheaders(), answer.read()
    def refuse(self, status, code, why): return status, [], f"<Error><Code>{code}</Code><Message>{why}</Message></Error>".encode()
    def serve(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0))); url = urllib.parse.urlsplit(self.path)
        self.key, self.query = urllib.parse.unquote(url.path), dict(urllib.parse.parse_qsl(url.query, True))
        status, headers, data = rules.answer(self)
        print(status, self.command, urllib.parse.unquote(self.path), flush=True); self.send_response_only(status)
        for key, value in headers:
            if key.lower() not in ("transfer-encoding", "connection") and (self.command == "HEAD" or key.lower() != "content-length"): self.send_header(key, value)
        if self.command != "HEAD": self.send_header("Content-Length", len(data))
        self.end_headers()
        if self.command != "HEAD": self.wfile.write(data)
    do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = serve
http.server.ThreadingHTTPServer.request_queue_size = 256
http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Proxy).serve_forever()
PY
proxy() {
  cat >rules.py
  "$PY" proxy.py $((P + 12)) $((P + 10)) >proxy.log 2>proxy.err &
  must await curl -fs -m 5 $PROXY/minio/health/live
}
proxy <<'PY'
import os
def answer(r):
    if "list-type" in r.query and r.query.get("prefix", "")[-1:] not in ("", "/") and os.environ.get("CONTROL") != "1":
        return r.refuse(400, "InvalidRequest", "This bucket lists only prefixes that end in a delimiter")
    return r.forward()
PY
node
csv in/a.csv ann bob
AWS_ENDPOINT_URL=$PROXY pc load d in --column user --out s3://lake/coded && {
  echo OK
  exit 0
}
must grep -q '^400 GET' proxy.log
fault "the load failed on a listing that a directory bucket refuses"
