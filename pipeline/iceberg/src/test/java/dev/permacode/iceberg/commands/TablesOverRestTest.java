package dev.permacode.iceberg.commands;

import static dev.permacode.iceberg.commands.TestLake.name;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.iceberg.RestCatalogServer;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Cli.Result;
import dev.permacode.testkit.Cli.Running;
import dev.permacode.testkit.Minio;
import dev.permacode.testkit.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.rest.credentials.ImmutableCredential;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.junit.jupiter.api.Test;

/** A REST catalog in front of the lake, which may vend keys, refuse, and come back. */
final class TablesOverRestTest extends TableWorkbench {
  private static final String TOKEN = "hunter2-token";

  private Path settings(RestCatalogServer server, String... more) throws IOException {
    return Files.write(
        folder.resolve("catalogs.properties"),
        Stream.concat(Stream.of("uri=" + server.uri(), "token=" + TOKEN), Stream.of(more))
            .map(it -> "spark.sql.catalog.lake." + it)
            .toList());
  }

  private static Running startWorker(Cli shell, Object... options) throws Exception {
    Running worker = shell.start("worker", "--memory", "400m", List.of(options));
    Cli.waitUntil(
        () ->
            !worker.process().isAlive()
                || Files.readString(worker.err()).contains("Taking the cluster's work"));
    return worker;
  }

  @Test
  void workersGetTheirOwnKeysAndKeepToTheirRoots() throws Exception {
    Minio store = Minio.shared();
    String bucket = store.newBucket();
    String secret = System.getProperty("aws.secretAccessKey");
    lake.close();
    lake = new TestLake(Files.createDirectory(folder.resolve("s3")), "s3a://" + bucket + "/lake");
    lake.createEvents();
    lake.addEvents(1, "spring", "ann", "bob");
    lake.addEvents(0, "spring", "bob", "cy");
    // Only the vended keys open the store.
    cli =
        Minio.reaching(store.endpoint(), cluster.cli(folder))
            .with("AWS_SECRET_ACCESS_KEY", "wrong");
    try (RestCatalogServer server = new RestCatalogServer(lake.catalog)) {
      server.editAnswers(
          answer ->
              answer instanceof LoadTableResponse table
                  ? LoadTableResponse.builder()
                      .withTableMetadata(table.tableMetadata())
                      .addCredential(
                          ImmutableCredential.builder()
                              .prefix("s3://" + bucket)
                              .putConfig("s3.access-key-id", System.getProperty("aws.accessKeyId"))
                              .putConfig("s3.secret-access-key", secret)
                              .build())
                      .build()
                  : answer);
      Path file = settings(server);
      Cli user = cli.with("PERMACODE_CATALOGS", file);
      try (Running worker =
          startWorker(cli, "--root", "s3://" + bucket + "/lake/ads", "--catalogs", file)) {
        user.run(loading("--on-workers")).succeeded();
        assertThat(lake.rows("coded", "uid", "uid_code"))
            .containsExactlyInAnyOrderElementsOf(withCodes(users, "ann", "bob", "bob", "cy"));
        user.run("bitmap", name("coded"), "--since", "all", "--out", name("users"), "--on-workers")
            .succeeded();
        assertThat(user.run("count", name("users")).succeeded().out()).isEqualTo("3\n");

        lake.addEvents(0, "spring", "dee");
        user.run(
                "encode",
                users,
                name("events"),
                "--column",
                "uid",
                "--missing",
                "null",
                "--out",
                name("encoded"),
                "--on-workers")
            .succeeded();
        assertThat(lake.rows("encoded", "uid", "uid_code")).hasSize(5).contains("dee null");

        lake.table("coded")
            .updateProperties()
            .set("write.data.path", "s3://" + bucket + "/elsewhere")
            .commit();
        user.run(loading("--on-workers"))
            .failed(1, "No worker has s3://" + bucket + "/elsewhere under a --root");
        assertThat(Files.readString(worker.err()))
            .contains("Reading ")
            .doesNotContain(secret, TOKEN);
      }
    }
  }

  @Test
  void aFollowerOutlastsItsCatalogAndStopsCleanly() throws Exception {
    lake.createEvents();
    lake.addEvents(0, "spring", "ann");
    String metrics = "127.0.0.1:" + Ports.reserve();
    try (RestCatalogServer server = new RestCatalogServer(lake.catalog);
        Running follower =
            cluster
                .cli(folder)
                .start(
                    loading(
                        "--catalogs",
                        settings(server),
                        "--follow",
                        "--every",
                        "100ms",
                        "--metrics",
                        metrics))) {
      Cli.waitUntil(() -> Files.readString(follower.out()).contains("version 1 of"));
      server.beforeEachRequest(
          _ -> {
            throw new IllegalStateException("Down for upkeep, " + TOKEN);
          });
      Cli.waitUntil(() -> Files.readString(follower.err()).contains("Trying again."));
      lake.addEvents(0, "spring", "bob");
      server.beforeEachRequest(_ -> {});
      Cli.waitUntil(() -> Files.readString(follower.out()).contains("version 2 of"));
      Cli curl = Cli.in(folder).launchedBy("curl", "-sS", "--noproxy", "*");
      Cli.waitUntil(
          () ->
              curl.run("http://" + metrics + "/metrics")
                  .succeeded()
                  .out()
                  .contains("permacode_follow_files_total 2"));

      Result ended = follower.signal("TERM").await().succeeded();
      assertThat(ended.out().lines()).hasSize(4);
      assertThat(ended.err()).contains("Down for upkeep").doesNotContain(TOKEN);
      assertThat(lake.rows("coded", "uid", "uid_code")).containsExactlyInAnyOrder("ann 1", "bob 2");
    }
  }
}
