package dev.permacode.cli.rehearsal;

import dev.permacode.cli.support.Caller;
import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.Folders;
import dev.permacode.cli.support.Invocation;
import dev.permacode.core.strings.Strings;
import dev.permacode.pipeline.worker.Worker;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntBiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a worker rehearses: the load command, from Parquet files to files of codes, alone and as
 * both ends of a load on workers. The files take a few megabytes in a folder of their own, which is
 * deleted afterwards.
 *
 * @param connection the options that name the process's credential, if it has one
 */
public record WorkerScript(
    Path spillFolder, List<String> connection, ToIntBiFunction<Invocation, Exit> commands)
    implements Rehearsal.Script {
  private static final int ROWS = 100_000;
  private static final int ROUNDS_ALONE = 2;
  private static final int ROUNDS_ON_WORKERS = 3;

  /** The command's messages run once for each worker, so they need many loads, however small. */
  private static final int SMALL_LOADS = 20;

  private static final int SMALL_ROWS = 500;

  /** A hundred thousand rows then make pieces as small as those of a fleet's hour. */
  private static final int MANY_SHARDS = 512;

  @Override
  public void play(MadeUpCluster cluster) throws IOException {
    Path folder = Files.createTempDirectory(spillFolder, "permacode-rehearsal");
    try {
      Path files = Files.createDirectory(folder.resolve("files"));
      for (MadeUpIds ids : MadeUpIds.values()) {
        writeInputs(ids, cluster, files);
        loadFiles(ids, cluster, files, ROUNDS_ALONE, MadeUpCluster.SHARDS, "");
      }
      try (Worker _ = cluster.startWorker(List.of(files), folder)) {
        cluster.awaitWorkers(1);
        playOnWorkers(cluster, files);
      }
      for (MadeUpIds ids : MadeUpIds.values()) {
        // Exports have no repeats, and two nodes get few calls from one writer.
        try (Hours wide = new Hours(cluster, ids, MANY_SHARDS)) {
          wide.load(4, 1, ROWS / 2);
        }
        try (Hours crowded = new Hours(cluster, ids, 2)) {
          crowded.load(24, Hours.CROWD, 8_000);
        }
      }
    } finally {
      Folders.delete(folder);
    }
  }

  /** Each export has the last one's strings too, so its load meets known ones and new ones. */
  private void writeInputs(MadeUpIds ids, MadeUpCluster cluster, Path files) throws IOException {
    String name = ids.kind.toString();
    var dictionary = cluster.create(name, ids, MadeUpCluster.SHARDS);
    for (int rows : List.of(SMALL_ROWS, ROWS, 2 * ROWS)) {
      var _ = dictionary.load(Strings.of(IntStream.range(0, rows).mapToObj(ids::of).toList()));
      run(cluster, files, "export %s --out %s".formatted(name, inputOf(ids, rows)));
    }
    var _ = cluster.client.drop(name);
  }

  private static String inputOf(MadeUpIds ids, int rows) {
    return ids.kind + "-" + rows;
  }

  private void playOnWorkers(MadeUpCluster cluster, Path files) throws IOException {
    String ownFiles = " --on-workers --own-files --expect-workers 1";
    for (MadeUpIds ids : MadeUpIds.values()) {
      loadFiles(ids, cluster, files, ROUNDS_ON_WORKERS, MANY_SHARDS, ownFiles);
    }
    var _ = cluster.create("small", MadeUpIds.MIXED, 2);
    for (int i = 0; i < SMALL_LOADS; i++) {
      load(cluster, files, "small", inputOf(MadeUpIds.MIXED, SMALL_ROWS), ownFiles + " --id " + i);
    }
    var _ = cluster.client.drop("small");
  }

  private void loadFiles(
      MadeUpIds ids, MadeUpCluster cluster, Path files, int rounds, int shards, String options)
      throws IOException {
    for (int round = 0; round < rounds; round++) {
      String name = "%s-%d-%d".formatted(ids.kind, shards, round);
      var _ = cluster.create(name, ids, shards);
      for (int rows : List.of(ROWS, 2 * ROWS)) {
        load(cluster, files, name, inputOf(ids, rows), options + " --id " + rows);
      }
      var _ = cluster.client.drop(name);
    }
  }

  private void load(MadeUpCluster cluster, Path files, String name, String input, String options)
      throws IOException {
    run(
        cluster,
        files,
        "load %s %s --column value --codes-only --out codes --json%s"
            .formatted(name, input, options));
    Folders.delete(files.resolve("codes"));
    cluster.awaitCompilers();
  }

  private void run(MadeUpCluster cluster, Path folder, String line) throws IOException {
    List<String> words =
        Stream.of(
                List.of(line.split(" ", -1)), List.of("--cluster=" + cluster.address()), connection)
            .flatMap(List::stream)
            .toList();
    Nobody caller = new Nobody(folder, new ByteArrayOutputStream());
    Invocation invocation =
        new Invocation(words, folder, Map.of("XDG_STATE_HOME", folder + "-state"), caller);
    if (commands.applyAsInt(invocation, new Exit(caller)) != Exit.DONE) {
      throw new IOException(caller.error.toString(StandardCharsets.UTF_8).strip());
    }
  }

  private record Nobody(Path temporaryFolder, ByteArrayOutputStream error) implements Caller {
    @Override
    public void copyInput(OutputStream to) {}

    @Override
    public OutputStream output() {
      return OutputStream.nullOutputStream();
    }

    @Override
    public boolean hasTerminal() {
      return false;
    }

    @Override
    public boolean askedToStop() {
      return Thread.currentThread().isInterrupted();
    }
  }
}
