#!/usr/bin/env bash
# The witness's folder is on a share that hangs. A node that starts meanwhile never opens its port,
# and logs nothing. A preloaded library plays that share.
# Right: it starts, as it does when the folder is gone. CONTROL=1 has it gone.
source verification/known-issues/cases/lib/common.sh

must cc -shared -fPIC -xc - -o share.so -ldl <<'C'
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <string.h>
#include <unistd.h>
char *realpath(const char *path, char *resolved) {
  if (strstr(path, "/hung-share")) {
    close(creat("hangs", 0600));
    for (;;) pause();
  }
  return ((char *(*)(const char *, char *))dlsym(RTLD_NEXT, "realpath"))(path, resolved);
}
C
mv witness hung-share
export PERMACODE_WITNESS=$W/hung-share
start_cluster
kill -TERM $node
wait $node
[[ $CONTROL ]] && mv hung-share away || preload=$W/share.so
LD_PRELOAD=${preload:-} start_node 0 --http $(address 1)
listens() { curl -s -m 30 -o /dev/null http://$(address 1)/ready; }
has_settled() { listens || [[ -e hangs ]]; }
await has_settled
within 15 listens && right
fault "the node waits for the witness's folder, and has opened no port"
