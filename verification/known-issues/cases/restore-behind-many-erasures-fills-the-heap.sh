#!/usr/bin/env bash
# A node of 256m erases a million ids in hex. A backup from before them is restored, and its resume ends the node.
# Right: the resume succeeds, or is refused with advice. CONTROL=1 restores a backup from after the erasures.
source verification/known-issues/cases/lib/common.sh

"$PC" node --data n0 --listen $(address 0) --seeds $PERMACODE_CLUSTER --memory 256m >>n0.log 2>&1 &
must pc init --timeout 180
must pc create d --shards 2 --replicas 1 --as bytes --timeout 180
echo ann >ann.txt
must pc load d ann.txt
must pc backup d --to backup
for batch in 1 2 3 4; do
  "$PYTHON" -c "
import hashlib
for i in range(250000): print(hashlib.md5(b'$batch-%d' % i).hexdigest())" >ids.txt
  must pc load d ids.txt --timeout 180
  must pc erase d ids.txt --confirm d --no-wait --timeout 180
done
[[ -z $CONTROL ]] || must pc backup d --to backup
must pc drop d --confirm d --timeout 180
must pc restore d --from backup --replicas 1 --timeout 180

pc resume d --after 2000000 --timeout 30
within 60 grep -q OutOfMemory n0.log && fault "the node has run out of memory"
must pc load d ann.txt --timeout 60
right
