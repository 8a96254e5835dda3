package dev.permacode.cli.rehearsal;

import dev.permacode.cli.support.Caller;
import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.Folders;
import dev.permacode.cli.support.Invocation;
import dev.permacode.core.strings.Strings;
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
 * What a worker rehearses: the load command, from Parquet files to files of codes. Those take a few
 * megabytes in a folder of their own, which is deleted afterwards.
 *
 * @param connection the options that name the process's credential, if it has one
 */
public record WorkerScript(
    Path spillFolder, List<String> connection, ToIntBiFunction<Invocation, Exit> commands)
    implements Rehearsal.Script {
  private static final int ROUNDS = 5;
  private static final int ROWS = 100_000;

  @Override
  public void play(MadeUpCluster cluster) throws IOException {
    Path folder = Files.createTempDirectory(spillFolder, "permacode-rehearsal");
    try {
      for (MadeUpIds ids : MadeUpIds.values()) {
        playWith(ids, cluster, folder);
      }
    } finally {
      Folders.delete(folder);
    }
  }

  private void playWith(MadeUpIds ids, MadeUpCluster cluster, Path folder) throws IOException {
    String name = ids.kind.toString();
    var dictionary = cluster.create(name, ids, MadeUpCluster.SHARDS);
    // Each export has the last one's strings too, so its load meets known ones and new ones.
    for (int step = 0; step < 2; step++) {
      var _ =
          dictionary.load(Strings.of(IntStream.range(0, ROWS << step).mapToObj(ids::of).toList()));
      run(cluster, folder, "export %s --out %s-%d".formatted(name, name, step));
    }
    var _ = cluster.client.drop(name);
    for (int round = 0; round < ROUNDS; round++) {
      String again = name + round;
      var _ = cluster.create(again, ids, MadeUpCluster.SHARDS);
      for (int step = 0; step < 2; step++) {
        run(
            cluster,
            folder,
            "load %s %s-%d --column value --codes-only --out codes --json"
                .formatted(again, name, step));
        Folders.delete(folder.resolve("codes"));
        cluster.awaitCompilers();
      }
      var _ = cluster.client.drop(again);
    }
  }

  private void run(MadeUpCluster cluster, Path folder, String line) throws IOException {
    List<String> words =
        Stream.of(
                List.of(line.split(" ", -1)), List.of("--cluster=" + cluster.address()), connection)
            .flatMap(List::stream)
            .toList();
    Nobody caller = new Nobody(folder, new ByteArrayOutputStream());
    Invocation invocation =
        new Invocation(words, folder, Map.of("XDG_STATE_HOME", folder.toString()), caller);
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
