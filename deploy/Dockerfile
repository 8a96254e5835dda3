# The image for nodes, workers and gateways. Its context is the folder that bin/release fills:
#   docker build --file deploy/Dockerfile --tag permacode target/release
ARG BASE=debian:12-slim
FROM ${BASE}

# curl is for /restartable, which needs a certificate.
RUN apt-get update \
  && apt-get install --yes --no-install-recommends ca-certificates curl \
  && rm -rf /var/lib/apt/lists/* \
  && useradd --uid 10001 --user-group --home-dir /tmp permacode

# The archive has no caches of classes for processes that use TLS.
RUN --mount=type=bind,target=/release \
  mkdir /opt/permacode \
  && tar --extract --file /release/permacode-[0-9]*.tar.gz --strip-components=1 --directory /opt/permacode \
  && /opt/permacode/bin/permacode warm-up --tls \
  && /opt/permacode/bin/permacode warm-up --tls --s3 \
  && chmod -R a+rX /opt/permacode \
  && rm -rf /tmp/* /root/.local

ENV PATH=/opt/permacode/bin:$PATH
USER 10001:10001
ENTRYPOINT ["permacode"]
