#!/usr/bin/env bash
# A few dozen tiny dictionaries end a node: each has the default shards and 7 loads of 1,000 short strings. `create` accepts them all,
# with every node present, and then a node exits with OutOfMemoryError. One of 64m shows it soonest. At 256m it takes about 70 (MEMORY=256m COUNT=100).
# Cause: ShardRoom counts 1 KiB for each of a dictionary's first 256 replicas on a node, but a replica takes 250 bytes and 800 for each file, and MergePolicy leaves up to 7 files a tier for good.
# Right: `create` may be refused, but every load into a dictionary that it accepted commits. CONTROL=1 makes the same loads into one dictionary.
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
cat >Fill.java <<'JAVA'
import dev.permacode.client.*;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.*;
import java.util.stream.*;
public class Fill {
  public static void main(String[] args) {
    Permacode cluster = Permacode.connect(System.getenv("PERMACODE_CLUSTER"));
    DictionaryOptions options = DictionaryOptions.defaults().withReplicas(2);
    Dictionary only = cluster.create("only", options);
    try {
      IntStream.range(0, Integer.parseInt(args[1])).parallel().forEach(d -> {
        Dictionary dictionary;
        try {
          dictionary = args[0].isEmpty() ? cluster.create("d" + d, options) : only;
        } catch (PermacodeException refused) {
          if (refused.getMessage().contains("MiB of heap for shards")) return;
          throw refused;
        }
        for (int hour = 0; hour < 7; hour++) {
          String prefix = "user-" + d + "-" + hour + "-";
          dictionary.load(Strings.of(IntStream.range(0, 1000).mapToObj(i -> prefix + i).toList()));
        }
        System.out.println(d);
      });
    } catch (PermacodeException e) {
      System.err.println(e.getMessage());
      System.exit(3);
    }
    System.exit(0);
  }
}
JAVA
"$PC" node --data "$W/v" --listen $PERMACODE_CLUSTER --seeds $PERMACODE_CLUSTER --memory 256m >v.log 2>&1 &
"$PC" node --data "$W/n" --listen 127.0.0.1:$((P + 1)) --seeds $PERMACODE_CLUSTER --memory ${MEMORY:-64m} >n.log 2>&1 &
"$PC" init || exit 2
for _ in {1..300}; do
  grep -q 'Joined the cluster' n.log && break
  sleep 0.2
done
for _ in {1..30}; do "$PC" status | grep -q '2 of 2 nodes are up' && break; done
ended() { grep -iE 'OutOfMemory|out of memory' v.log n.log; }
"$JAVA_HOME/bin/java" -Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=6 -cp "$JAR" Fill.java "${CONTROL:-}" ${COUNT:-55} >done.txt &
client=$!
while kill -0 $client 2>/dev/null && ! ended >/dev/null && ((SECONDS < 280)); do sleep 0.5; done
ended && {
  echo "FAULT: a node ran out of memory after $(wc -l <done.txt) dictionaries of 7,000 strings"
  exit 1
}
((SECONDS < 280)) || exit 2
wait $client
status=$?
if ((status == 3)); then
  echo "FAULT: a request failed after $(wc -l <done.txt) dictionaries"
  exit 1
fi
((status == 0)) && "$PC" status | grep '2 of 2 nodes are up' || exit 2
(($(wc -l <done.txt) >= 20)) || {
  echo "FAULT: only $(wc -l <done.txt) dictionaries were accepted"
  exit 1
}
echo "OK: the nodes hold all $(wc -l <done.txt) dictionaries that they accepted"
