package dev.permacode.pipeline.output;

import static dev.permacode.pipeline.output.FolderOutlet.Option.OVERWRITE;
import static dev.permacode.pipeline.output.FolderOutlet.Option.REPLACE_PARTITIONS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.pipeline.manifest.Part;
import dev.permacode.pipeline.output.FolderOutlet.Option;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** A run that stalls before each of its requests spoils nothing that others finish meanwhile. */
final class StallsTest {
  private static final ObjectStore.Hook UNDISTURBED = () -> {};

  private static Work load(String id, Map<String, String> files, Option... options) {
    return new Work(id, Part.WHOLE, files, Set.of(options));
  }

  private static boolean run(Work work, ObjectStore store, ObjectStore.Hook hook) {
    return work.run(store, hook, () -> 1) == null;
  }

  /** If the last of the others finishes, its files are whole once the stalled run is settled. */
  private static void stall(Work first, Work stalled, Work... others) throws Exception {
    Work last = others[others.length - 1];
    int finished = 0;
    for (int pause = 0; ; pause++) {
      ObjectStore store = new ObjectStore();
      assertThat(run(first, store, UNDISTURBED)).isTrue();
      AtomicInteger left = new AtomicInteger(pause);
      AtomicReference<Boolean> done = new AtomicReference<>();
      ObjectStore.Hook stalling =
          () -> {
            if (left.getAndDecrement() == 0) {
              List.of(others).forEach(other -> done.set(run(other, store, UNDISTURBED)));
            }
          };
      var _ = run(stalled, store, stalling);
      if (done.get() == null) {
        assertThat(finished).isPositive();
        return;
      } else if (done.get()) {
        finished++;
        assertThat(Work.read(store, "", UNDISTURBED))
            .as("at %d", pause)
            .containsAllEntriesOf(last.files());
      }
    }
  }

  @Test
  void aRenamingRerunDeletesNobodysFile() throws Exception {
    Work first = load("one", Map.of("a.txt", "ann"));
    Work renamed = load("one", Map.of("b.txt", "ann"));
    Work another = load("two", Map.of("a.txt", "bob"), OVERWRITE);
    stall(first, renamed, another);
    stall(first, renamed, renamed, another);
  }

  @Test
  void twoDaysOfABackfillAreRestatedInTurn() throws Exception {
    stall(
        load("backfill", Map.of("d1/a.txt", "ann", "d2/a.txt", "bob", "d3/a.txt", "cat")),
        load("one", Map.of("d1/b.txt", "dan"), REPLACE_PARTITIONS),
        load("two", Map.of("d2/b.txt", "eve"), REPLACE_PARTITIONS));
  }

  /** The earlier run is stalled at each request, and wakes at each of its overwriter's. */
  @Test
  void anOverwrittenRunCannotPublishAmongItsOverwritersFiles() throws Exception {
    Work earlier = load("one", Map.of("a.txt", "ann"));
    Work overwriter = load("two", Map.of("a.txt", "bob"), OVERWRITE);
    for (int pause = 0, wake = 0; ; wake++) {
      ObjectStore store = new ObjectStore();
      Stalled stalled = new Stalled(earlier, store, pause);
      if (stalled.ended.isDone()) {
        return;
      }
      AtomicInteger left = new AtomicInteger(wake);
      ObjectStore.Hook waking =
          () -> {
            if (left.getAndDecrement() == 0) {
              stalled.finish();
            }
          };
      boolean done = run(overwriter, store, waking);
      stalled.finish();
      // If it woke to commit after all, it still owes its rows, and its claim says so.
      store.objects.keySet().removeIf(key -> key.endsWith(".claim"));
      assertThat(done).as("at %d and %d", pause, wake).isTrue();
      assertThat(Work.read(store, "", UNDISTURBED))
          .as("at %d and %d: %s", pause, wake, store.objects.keySet())
          .isEqualTo(overwriter.files());
      if (left.get() >= 0) {
        pause++;
        wake = -1;
      }
    }
  }

  private static final class Stalled {
    final CompletableFuture<Boolean> ended;
    private final CompletableFuture<Boolean> resumed = new CompletableFuture<>();

    Stalled(Work work, ObjectStore store, int pause) {
      CompletableFuture<Boolean> waiting = new CompletableFuture<>();
      AtomicInteger left = new AtomicInteger(pause);
      ObjectStore.Hook hook =
          () -> {
            if (left.getAndDecrement() == 0) {
              waiting.complete(true);
              resumed.join();
            }
          };
      ended =
          CompletableFuture.supplyAsync(() -> run(work, store, hook), Thread::startVirtualThread);
      CompletableFuture.anyOf(waiting, ended).join();
    }

    void finish() {
      resumed.complete(true);
      ended.join();
    }
  }
}
