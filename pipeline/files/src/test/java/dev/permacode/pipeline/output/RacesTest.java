package dev.permacode.pipeline.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.formats.SpareCores;
import dev.permacode.pipeline.input.InputFile;
import dev.permacode.pipeline.input.Inputs;
import dev.permacode.pipeline.input.Selection;
import dev.permacode.pipeline.manifest.Job;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs of one job, and a reader, that are killed or overtaken before each of their requests to an
 * object store. The runs' files have equal sizes, and some of the same names.
 */
final class RacesTest {
  private static final Map<String, String> OLD = Map.of("a", "a0", "old", "o0");
  private static final Map<String, String> FIRST = Map.of("a", "a1", "b", "b1", "day/c", "c1");
  private static final Map<String, String> SECOND = Map.of("a", "a2", "b", "b2", "late", "l2");
  private static final Map<String, String> LAST = Map.of("b", "b3");
  private static final Map<String, String> REFUSED = Map.of("", "refused");
  private static final ObjectStore.Hook UNDISTURBED = () -> {};
  private static final SpareCores CORES = new SpareCores(new SystemScheduler(), 0);

  private ObjectStore store;

  /** Does something before one request, and counts them all. */
  private static final class At implements ObjectStore.Hook {
    private final int request;
    private final boolean fatal;
    private final Runnable event;
    private int made;

    At(int request, boolean fatal, Runnable event) {
      this.request = request;
      this.fatal = fatal;
      this.event = event;
    }

    static At killed(int request) {
      return new At(request, true, () -> {});
    }

    @Override
    public synchronized void beforeRequest() throws IOException {
      if (made++ == request) {
        event.run();
      }
      if (fatal && happened()) {
        throw new IOException("The process is dead.");
      }
    }

    synchronized boolean happened() {
      return made > request;
    }
  }

  private void startAfresh(boolean withOldFiles) {
    store = new ObjectStore();
    assertThat(!withOldFiles || write(OLD, UNDISTURBED)).isTrue();
  }

  /** Returns whether the run says that it is done. */
  private boolean write(Map<String, String> files, ObjectStore.Hook hook) {
    List<String> names = files.keySet().stream().sorted().toList();
    Plan plan =
        new Plan(
            Job.bitmap(null, List.of(), List.of()),
            names.stream().map(n -> new Plan.File(n, List.of(), Plan.NewColumns.NONE)).toList());
    try (Output out = new FolderOutlet(store.at("/out", hook)).open(plan, CORES)) {
      out.write(
          null,
          (file, to) -> {
            to.out().write(files.get(names.get(file)).getBytes(UTF_8));
            return 1;
          });
      return true;
    } catch (PermacodeException | IOException failed) {
      return false;
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private Map<String, String> read(ObjectStore.Hook hook) throws Exception {
    Map<String, String> files = new HashMap<>();
    try {
      for (InputFile file : Inputs.ofCodes(Selection.of(store.at("/out", hook))).checked()) {
        try (InputStream in = Channels.newInputStream(file.source().open())) {
          files.put(file.name(), new String(in.readAllBytes(), UTF_8));
        }
      }
      return files;
    } catch (PermacodeException refused) {
      return REFUSED;
    }
  }

  private void assertThatARerunMendsAll() throws Exception {
    assertThat(write(LAST, UNDISTURBED)).isTrue();
    assertThat(read(UNDISTURBED)).isEqualTo(LAST);
    assertThat(store.objects).hasSize(LAST.size() + 1);
    // A claim's own upload is the store's to expire: nothing lists it.
    assertThat(store.uploads.keySet()).noneMatch(tag -> tag.matches(".*-(\\d|manifest)\\.tmp"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKilledRunNeverPassesForWhole(boolean withOldFiles) throws Exception {
    Set<Map<String, String>> seen = new HashSet<>();
    for (int request = 0; !seen.contains(FIRST); request++) {
      startAfresh(withOldFiles);
      boolean done = write(FIRST, At.killed(request));
      Map<String, String> found = read(UNDISTURBED);
      assertThat(found).isIn(done ? List.of(FIRST) : List.of(OLD, REFUSED));
      seen.add(found);
      assertThatARerunMendsAll();
    }
    assertThat(seen).contains(REFUSED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runsThatOverlapLeaveOneRunsFilesOrAnUnfinishedFolder(boolean withOldFiles) throws Exception {
    for (int pause = 0; ; pause++) {
      for (int kill = 0; ; kill++) {
        startAfresh(withOldFiles);
        At killed = At.killed(kill);
        At paused = new At(pause, false, () -> write(SECOND, killed));
        write(FIRST, paused);
        if (!paused.happened()) {
          return;
        }
        assertThat(read(UNDISTURBED)).as("%d, %d", pause, kill).isIn(FIRST, SECOND, REFUSED);
        assertThatARerunMendsAll();
        if (!killed.happened()) {
          break;
        }
      }
    }
  }

  @Test
  void aStalledRunAndItsReplacementBothFinishIfTheyWriteTheSame() throws Exception {
    for (int pause = 0; ; pause++) {
      startAfresh(false);
      At paused = new At(pause, false, () -> assertThat(write(FIRST, UNDISTURBED)).isTrue());
      assertThat(write(FIRST, paused)).as("paused at %d", pause).isTrue();
      assertThat(read(UNDISTURBED)).isEqualTo(FIRST);
      assertThat(store.uploads).isEmpty();
      if (!paused.happened()) {
        return;
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReaderBesideAWriterSeesAllOfOneRunOrRefuses(boolean withOldFiles) throws Exception {
    for (int moment = 0; ; moment++) {
      for (int kill = 0; ; kill++) {
        startAfresh(withOldFiles);
        At killed = At.killed(kill);
        At reading = new At(moment, false, () -> write(FIRST, killed));
        assertThat(read(reading)).as("%d, %d", moment, kill).isIn(OLD, FIRST, REFUSED);
        if (!reading.happened()) {
          return;
        } else if (!killed.happened()) {
          break;
        }
      }
    }
  }

  @Test
  void aWriterThatFinishesWhileAReaderListsIsReadWhole() throws Exception {
    int whole = 0;
    for (int pause = 0; ; pause++) {
      for (int moment = 0; ; moment++) {
        startAfresh(false);
        CompletableFuture<Boolean> stalled = new CompletableFuture<>();
        CompletableFuture<Boolean> resumed = new CompletableFuture<>();
        At paused =
            new At(
                pause,
                false,
                () -> {
                  stalled.complete(true);
                  resumed.join();
                });
        CompletableFuture<Boolean> writer =
            CompletableFuture.supplyAsync(() -> write(FIRST, paused), Thread::startVirtualThread);
        CompletableFuture.anyOf(stalled, writer).join();
        Runnable finish =
            () -> {
              resumed.complete(true);
              assertThat(writer.join()).isTrue();
            };
        At reading = new At(moment, false, finish);
        Map<String, String> found = read(reading);
        finish.run();
        assertThat(found).as("%d, %d", pause, moment).isIn(FIRST, REFUSED);
        if (!stalled.isDone()) {
          assertThat(whole).isPositive();
          return;
        }
        whole += found.equals(FIRST) ? 1 : 0;
        if (!reading.happened()) {
          break;
        }
      }
    }
  }
}
