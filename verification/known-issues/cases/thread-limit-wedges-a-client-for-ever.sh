#!/usr/bin/env bash
# For a while a program can start no thread, as at a container's limit on tasks, and one getOrAssign
# fails. Every later one then blocks for ever. A preloaded library plays that limit.
# Right: calls work once the limit has passed. CONTROL=1 never reaches the limit.
source verification/known-issues/cases/lib/common.sh

must cc -shared -fPIC -xc - -o limit.so -ldl <<'C'
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <unistd.h>
int pthread_create(void *thread, void *attributes, void *start, void *argument) {
  if (access("limit", F_OK) == 0) return EAGAIN;
  return ((int (*)(void *, void *, void *, void *))dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes, start, argument);
}
C
cat >Calls.java <<'JAVA'
import dev.permacode.client.*;
import dev.permacode.core.env.Address;
import dev.permacode.core.strings.Strings;
import java.nio.file.*;
import java.time.Duration;
import java.util.List;

public class Calls {
  public static void main(String[] words) throws Exception {
    var options = ClientOptions.defaults().withTimeout(Duration.ofSeconds(10));
    Dictionary users = Permacode.connect(Address.parseList(words[0]), options).dictionary("d");
    Strings ann = Strings.of(List.of("ann"));
    users.getOrAssign(ann);
    Thread.sleep(10_000); // Idle threads end after 5 s, so the next call needs a new one.
    if (System.getenv("CONTROL").isEmpty()) Files.createFile(Path.of("limit"));
    try {
      users.getOrAssign(ann);
    } catch (Throwable atTheLimit) {
      System.out.println(atTheLimit);
    }
    Files.deleteIfExists(Path.of("limit"));
    Thread again = new Thread(() -> users.getOrAssign(ann));
    again.start();
    again.join(20_000);
    if (again.isAlive()) Files.createFile(Path.of("wedged"));
    System.exit(0);
  }
}
JAVA
start_cluster
must pc load d - --memory 256m <<<ann
must env "LD_PRELOAD=$W/limit.so" "$JAVA_17/bin/java" -Xmx256m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -cp "$CLIENT_JAR" Calls.java $PERMACODE_CLUSTER
[[ -e wedged ]] || right
fault "with a timeout of 10 s, a call still waits after 20 s"
