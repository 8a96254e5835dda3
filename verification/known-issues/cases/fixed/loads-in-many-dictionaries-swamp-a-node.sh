#!/usr/bin/env bash
# 1,024 loads may be open, and nodes keep to their memory. Yet 512 loads of 1,000 short strings at once, spread over 32 dictionaries, swamp a node of 256m: its heap is full, and most time out.
# Cause: Entrance lets 6 loads stage at a time for each dictionary, so 192 here, and 192 more every 3 s while none ends. Each staged load keeps a slab for every shard,
# which no budget counts. The fix of many-small-loads-at-once holds only for one dictionary.
# Right: every load commits in its turn, and the heap is never full. CONTROL=1 makes the same loads on 4 threads.
set -u
P=${PORT:?}
PC=${PERMACODE:-$PWD/bin/permacode}
JAR=$CLIENT_JAR || exit 2
source bin/lib/jdk.sh
find_jdk
W=$(mktemp -d)
export TMPDIR=$W XDG_STATE_HOME=$W/state
cd "$W" || exit 2
export PERMACODE_CLUSTER=127.0.0.1:$P
unset PERMACODE_CREDENTIAL
trap '{ kill -9 $(jobs -rp); wait; } 2>/dev/null; cd /; rm -rf "$W"' EXIT
cat >Loads.java <<'JAVA'
import dev.permacode.client.*;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.*;
import java.util.List;
import java.util.stream.*;
public class Loads {
  public static void main(String[] args) throws Exception {
    Permacode cluster = Permacode.connect(System.getenv("PERMACODE_CLUSTER"));
    List<Dictionary> all = IntStream.range(0, 32).mapToObj(d -> cluster.create("d" + d, DictionaryOptions.defaults().withReplicas(1))).toList();
    var writers = java.util.concurrent.Executors.newFixedThreadPool(Integer.parseInt(args[0]));
    IntStream.range(0, 512).forEach(w -> writers.execute(() -> {
      try {
        all.get(w % all.size()).load(Strings.of(IntStream.range(0, 1000).mapToObj(i -> "user-" + w + "-" + i).toList()));
        System.out.println("committed");
      } catch (PermacodeException e) {
        System.out.println(e.kind() + " " + e.getMessage().replaceAll("[0-9]+", "N"));
      }
    }));
    writers.close();
    System.exit(0);
  }
}
JAVA
PERMACODE_JAVA_OPTS=-Xlog:gc:file=gc.log "$PC" node --data "$W/n" --listen $PERMACODE_CLUSTER --seeds $PERMACODE_CLUSTER --memory 256m >n.log 2>&1 &
"$PC" init || exit 2
# Full collections that left over 70% of the heap in use. They tell a full heap from a slow machine.
futile() { sed -n 's/.*Pause Full.*->\([0-9]*\)M(\([0-9]*\)M).*/\1 \2/p' gc.log | awk '$1 > 0.7 * $2' | wc -l; }
ended() { grep -iE 'OutOfMemory|out of memory' n.log; }
"$JAVA_HOME/bin/java" -Xmx2g -XX:TieredStopAtLevel=1 -cp "$JAR" Loads.java $([[ -z ${CONTROL:-} ]] && echo 512 || echo 4) >outcomes.txt &
client=$!
while kill -0 $client 2>/dev/null && ! ended >/dev/null && ((SECONDS < 380)); do sleep 0.5; done
sort outcomes.txt | uniq -c
echo "$(futile) full collections left over 70% of the heap in use."
ended && {
  echo "FAULT: the node ran out of memory, with $(grep -c committed outcomes.txt) of 512 loads committed"
  exit 1
}
(($(futile) >= 30)) && {
  echo "FAULT: the node's heap is full"
  exit 1
}
grep -qvx committed outcomes.txt && {
  echo "FAULT: loads failed"
  exit 1
}
((SECONDS < 380)) && wait $client && "$PC" list >/dev/null || exit 2
(($(wc -l <outcomes.txt) == 512)) || exit 2
echo "OK: every load committed"
