package dev.permacode.server.priority;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The threads of the JVM's optimising compiler, as Linux shows them. Elsewhere there are none. */
public final class Compilers {
  /** A ninth of the usual share of a contested core, so they still get on during a backfill. */
  private static final int NICER_BY = 10;

  private static final int FEW_CORES = 2;

  private final List<Path> threads;

  private Compilers(List<Path> threads) {
    this.threads = threads;
  }

  public static Compilers ofThisProcess() {
    try (Stream<Path> all = Files.list(Path.of("/proc/self/task"))) {
      return new Compilers(all.filter(it -> statusOf(it).contains("(C2 Compiler")).toList());
    } catch (IOException | UncheckedIOException notLinux) {
      return new Compilers(List.of());
    }
  }

  public boolean areBusy() {
    return threads.stream().anyMatch(it -> statusOf(it).contains(") R "));
  }

  /**
   * On two cores the compiler takes half of the machine from a load whenever it runs. Call this
   * once the hot code is compiled, since a process without privileges can't undo it.
   */
  public void giveWayOnFewCores() {
    if (Runtime.getRuntime().availableProcessors() <= FEW_CORES) {
      for (Path thread : threads) {
        ThisThread.makeNicerBy(Long.parseLong(String.valueOf(thread.getFileName())), NICER_BY);
      }
    }
  }

  private static String statusOf(Path thread) {
    try {
      return Files.readString(thread.resolve("stat"));
    } catch (IOException hasEnded) {
      return "";
    }
  }
}
