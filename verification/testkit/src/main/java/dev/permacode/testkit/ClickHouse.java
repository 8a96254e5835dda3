package dev.permacode.testkit;

import java.nio.file.Files;
import java.nio.file.Path;

/** The embedded ClickHouse that .ci/run installs. */
public final class ClickHouse {
  private static final Path CHDB =
      Path.of(System.getProperty("user.home"), ".cache/permacode/chdb/node_modules/chdb");

  private ClickHouse() {}

  public static boolean isInstalled() {
    return Files.exists(CHDB);
  }

  /** It prints rows with tabs between their cells. */
  public static Cli.Result query(Path folder, String query) throws Exception {
    String script = "process.stdout.write(require(process.argv[1]).query(process.argv[2], 'TSV'))";
    return Cli.in(folder).launchedBy("node").run("-e", script, CHDB, query);
  }
}
