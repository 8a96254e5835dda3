# shellcheck shell=bash
# MinIO with the bucket "lake", behind a proxy that a script gives its faults.

# Standard input is Python with a function answer(request), which may call request.forward().
start_store() {
  export AWS_REGION=us-east-1 AWS_ACCESS_KEY_ID=tester AWS_SECRET_ACCESS_KEY=tester-secret
  export AWS_EC2_METADATA_DISABLED=true AWS_ENDPOINT_URL=http://$(address 12) STORE=http://$(address 10)
  unset AWS_PROFILE AWS_SESSION_TOKEN
  cat >rules.py
  cat >proxy.py <<'PY'
import http.client, http.server, sys, urllib.parse, rules

class Proxy(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_): pass

    def forward(self):
        store = http.client.HTTPConnection("127.0.0.1", int(sys.argv[2]))
        store.request(self.command, self.path, self.body, dict(self.headers))
        answer = store.getresponse()
        return answer.status, answer.getheaders(), answer.read()

    def refuse(self, status, code):
        error = f"<Error><Code>{code}</Code><Message>{code}</Message></Error>"
        return status, [("x-amz-request-id", "1")], error.encode()

    def serve(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.key = urllib.parse.unquote(urllib.parse.urlsplit(self.path).path)
        answer = self.forward() if self.key.startswith("/minio/") else rules.answer(self)
        if answer is None:
            self.close_connection = True
            return
        status, headers, data = answer
        self.send_response_only(status)
        own = {"transfer-encoding", "connection"} | (set() if self.command == "HEAD" else {"content-length"})
        for key, value in headers:
            if key.lower() not in own: self.send_header(key, value)
        if self.command != "HEAD": self.send_header("Content-Length", len(data))
        self.end_headers()
        if self.command != "HEAD": self.wfile.write(data)

    do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = serve

http.server.ThreadingHTTPServer.request_queue_size = 256
http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Proxy).serve_forever()
PY
  MINIO_BROWSER=off MINIO_UPDATE=off MINIO_ROOT_USER=tester MINIO_ROOT_PASSWORD=tester-secret \
    "$MINIO" server minio --address $(address 10) --console-address $(address 11) --certs-dir certs >minio.log 2>&1 &
  "$PYTHON" proxy.py $((P + 12)) $((P + 10)) 2>proxy.log &
  await s3 -X PUT $STORE/lake
  await curl -fs -m 30 $AWS_ENDPOINT_URL/minio/health/live
}

s3() {
  curl -fsS -m 120 --aws-sigv4 aws:amz:us-east-1:s3 -u tester:tester-secret -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$@"
}
