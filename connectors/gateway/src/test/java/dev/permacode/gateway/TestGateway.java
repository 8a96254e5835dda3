package dev.permacode.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Cli.Running;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** A real {@code permacode gateway}, and the stock clients that call it. */
record TestGateway(Cli cli, Running process, String flightUrl, String httpUrl)
    implements AutoCloseable {
  static final Path PYTHON_PACKAGE = Cli.CHECKOUT.resolve("connectors/python");

  static TestGateway start(Cli cli, Object... options) throws Exception {
    return startOn("127.0.0.1", cli, options);
  }

  /** Callers come through loopback, wherever it listens. */
  static TestGateway startOn(String host, Cli cli, Object... options) throws Exception {
    int port = TestCluster.ports();
    Running process =
        cli.start(
            "gateway",
            List.of("--flight", host + ":" + port, "--http", host + ":" + (port + 1)),
            List.of("--memory", "512m", "--calls", 2),
            List.of(options));
    Cli.waitUntil(() -> Files.size(process.out()) > 0 || !process.process().isAlive());
    List<String> urls =
        Pattern.compile("[a-z+]+://[0-9.:]+")
            .matcher(Files.readString(process.out()))
            .results()
            .map(url -> url.group().replace(host, "127.0.0.1"))
            .toList();
    assertThat(urls).as(Files.readString(process.err())).hasSize(2);
    return new TestGateway(cli, process, urls.get(0), urls.get(1));
  }

  Cli python() {
    return cli.launchedBy(System.getenv("PERMACODE_PYTHON"))
        .with("PYTHONPATH", PYTHON_PACKAGE.resolve("src"))
        .with("LAUNCHER", Cli.LAUNCHER)
        .with("FLIGHT", flightUrl);
  }

  static Path script(String name) {
    return Path.of("src/test/python", name).toAbsolutePath();
  }

  /** Prints the answer, and then its status on a line of its own. */
  Cli.Result curl(String call, byte[] body, Object... options) throws Exception {
    Path file = Files.write(Files.createTempFile(cli.folder(), "request", ".json"), body);
    return cli.launchedBy("curl", "--silent", "--show-error", "--write-out", "%{http_code}")
        .run(List.of(options), "--json", "@" + file, httpUrl + "/v1/" + call);
  }

  Cli.Result get(String path) throws Exception {
    return cli.launchedBy("curl", "--silent", "--write-out", "%{http_code}").run(httpUrl + path);
  }

  void awaitMetric(String line) throws Exception {
    Cli.waitUntil(() -> get("/metrics").out().lines().anyMatch(line::equals));
  }

  /** Whatever its callers did, it is still running and has logged no failure. */
  @Override
  public void close() throws Exception {
    try (process) {
      assertThat(process.process().isAlive()).as(Files.readString(process.err())).isTrue();
      assertThat(process.signal("TERM").await().err()).isEmpty();
    }
  }
}
