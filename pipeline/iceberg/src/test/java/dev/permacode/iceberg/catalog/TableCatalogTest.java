package dev.permacode.iceberg.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.iceberg.RestCatalogServer;
import dev.permacode.iceberg.io.LocationFileIO;
import dev.permacode.testkit.Minio;
import dev.permacode.testkit.Ports;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.NotAuthorizedException;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.rest.credentials.ImmutableCredential;
import org.apache.iceberg.rest.responses.ConfigResponse;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.types.Types;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class TableCatalogTest {
  private static final TableName EVENTS = TableName.parse("iceberg://lake/ads.events");
  private static final Schema SCHEMA =
      new Schema(Types.NestedField.optional(1, "user", Types.StringType.get()));
  private static final String SECRET = "hunter2/+x";

  @TempDir Path folder;

  private TableCatalog open(Map<String, String> settings) {
    return TableCatalog.open(CatalogSettings.of("lake", settings, folder));
  }

  private JdbcCatalog backend(String warehouse) {
    JdbcCatalog backend = new JdbcCatalog(LocationFileIO::new, null, true);
    String uri = "jdbc:sqlite:" + folder.resolve("backend.db");
    backend.initialize(
        "lake", Map.of("uri", uri, "warehouse", warehouse, "jdbc.schema-version", "V1"));
    backend.createNamespace(Namespace.of("ads"));
    return backend;
  }

  private static TableMetadata withAFile(PinnedTable table, String name) {
    DataFile file =
        DataFiles.builder(PartitionSpec.unpartitioned())
            .withPath(table.dataLocation(name + ".parquet"))
            .withFileSizeInBytes(1)
            .withRecordCount(1)
            .build();
    return table.draft(table.metadata(), draft -> draft.newAppend().appendFile(file).commit());
  }

  /** Of two commits on one state of a table, the second fails, and is not tried on the first. */
  private static void createAndRace(TableCatalog catalog) {
    assertThat(catalog.find(EVENTS)).isEmpty();
    PinnedTable first = catalog.create(EVENTS, SCHEMA, Map.of()).orElseThrow();
    assertThat(catalog.create(EVENTS, SCHEMA, Map.of())).isEmpty();
    PinnedTable second = catalog.load(EVENTS);
    first.commit(withAFile(first, "first"));
    assertThatThrownBy(() -> second.commit(withAFile(second, "second")))
        .isInstanceOf(CommitFailedException.class);
    assertThat(first.files("main")).isEmpty();
    assertThat(catalog.load(EVENTS).files("main"))
        .singleElement()
        .matches(task -> task.file().location().endsWith("/first.parquet"));
  }

  private static void assertFails(ThrowingCallable call, Kind kind, String message) {
    PermacodeException failure = catchThrowableOfType(PermacodeException.class, call);
    StringWriter trace = new StringWriter();
    failure.printStackTrace(new PrintWriter(trace));
    assertThat(trace.toString()).contains(message).doesNotContain("hunter2");
    assertThat(failure.kind()).isEqualTo(kind);
  }

  @Test
  void sqliteNeedsNoServer() throws Exception {
    try (TableCatalog catalog = open(Map.of("uri", "sqlite:///c.db", "warehouse", "a b%20"))) {
      assertFails(() -> catalog.load(EVENTS), Kind.NOT_FOUND, "There is no table " + EVENTS);
      createAndRace(catalog);
      assertFails(
          () -> catalog.load(TableName.parse(EVENTS + ".files")), Kind.INVALID, "table itself");
    }
    assertThat(folder.resolve("a b%20/ads/events/metadata")).isNotEmptyDirectory();
  }

  @Test
  void postgresqlTakesOnlyTheRightPassword() throws Exception {
    try (PostgresServer server = new PostgresServer(folder, SECRET)) {
      String uri = "postgresql://lake:hunter2%2F+x@" + server.address();
      try (TableCatalog catalog = open(Map.of("uri", uri, "warehouse", "wh"))) {
        createAndRace(catalog);
      }
      String wrong = "jdbc:postgresql://" + server.address() + "?user=lake&password=hunter2";
      assertFails(() -> open(Map.of("uri", wrong, "warehouse", "wh")), Kind.DENIED, "password");
    }
  }

  @Test
  void aCatalogThatIsDownIsUnavailable() {
    try (Ports ports = Ports.claim()) {
      String host = "127.0.0.1:" + ports.next();
      for (String uri :
          new String[] {"http://" + host, "jdbc:postgresql://" + host + "/a?password=hunter2"}) {
        assertFails(() -> open(Map.of("uri", uri, "warehouse", "wh")), Kind.UNAVAILABLE, "refused");
      }
    }
  }

  @Test
  @Timeout(value = 40, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aCatalogThatIsSilentIsUnavailable() throws Exception {
    // The kernel takes the connections, and nobody reads them.
    try (Ports ports = Ports.claim();
        var silent = new ServerSocket(ports.next(), 50, InetAddress.getLoopbackAddress())) {
      String host = "127.0.0.1:" + silent.getLocalPort();
      // The driver has a time limit of its own for the offer of TLS.
      for (String uri :
          List.of("http://" + host, "jdbc:postgresql://" + host + "/a?sslmode=disable")) {
        var settings = CatalogSettings.of("lake", Map.of("uri", uri, "warehouse", "wh"), folder);
        assertFails(
            () -> TableCatalog.open(settings, Duration.ofSeconds(1)),
            Kind.UNAVAILABLE,
            "could not be opened");
      }
    }
  }

  @Test
  void aRestCatalogCannotChooseTheCodeThatReadsFiles() throws Exception {
    try (JdbcCatalog backend = backend("file://" + folder);
        RestCatalogServer server = new RestCatalogServer(backend)) {
      server.editAnswers(
          answer ->
              answer instanceof ConfigResponse
                  ? ConfigResponse.builder()
                      .withOverride("io-impl", "org.apache.iceberg.aws.s3.S3FileIO")
                      .build()
                  : answer);
      try (TableCatalog catalog = open(Map.of("uri", server.uri()))) {
        createAndRace(catalog);
      }
    }
  }

  @Test
  void aPasswordInAnAddressThatCannotBeUsedIsNotPrinted() {
    String sqlite = "jdbc:sqlite:catalog.db";
    for (Map<String, String> settings :
        List.of(
            Map.of("uri", "jdbc:postgresql://127.0.0.1:1/db;password=" + SECRET, "warehouse", "w"),
            Map.of("uri", sqlite, "warehouse", "s3a://key:" + SECRET + "@bucket/lake"),
            Map.of(
                "uri",
                sqlite,
                "warehouse",
                "s3://bucket",
                "s3.endpoint",
                "http://key:hunter2 x@127.0.0.1:1"))) {
      assertThatThrownBy(
              () -> {
                try (TableCatalog catalog = open(settings)) {
                  catalog.create(EVENTS, SCHEMA, Map.of());
                }
              })
          .isInstanceOf(PermacodeException.class)
          .hasMessageNotContaining("hunter2");
    }
  }

  @Test
  void aCredentialIsExchangedForAToken() throws Exception {
    try (JdbcCatalog backend = backend("file://" + folder);
        RestCatalogServer server = new RestCatalogServer(backend)) {
      server.beforeEachRequest(
          request -> {
            if (!request.path().endsWith("oauth/tokens")
                && request.headers().entries("Authorization").stream()
                    .noneMatch(it -> it.value().equals("Bearer client-credentials-token:sub=me"))) {
              throw new NotAuthorizedException("No token.");
            }
          });
      try (TableCatalog catalog = open(Map.of("uri", server.uri(), "credential", "me:" + SECRET))) {
        createAndRace(catalog);
      }
    }
  }

  @Test
  void aServerThatQuotesSecretsDoesNotGetThemPrinted() throws Exception {
    try (JdbcCatalog backend = backend(folder.toString());
        RestCatalogServer server = new RestCatalogServer(backend)) {
      server.beforeEachRequest(
          request -> {
            throw new NotAuthorizedException("Who is %s %s?", request.headers(), request.body());
          });
      for (Map<String, String> secret :
          List.of(
              Map.of("token", SECRET),
              Map.of("header.X-Api", SECRET),
              Map.of("credential", "me:" + SECRET))) {
        Map<String, String> settings = new HashMap<>(secret);
        settings.put("uri", server.uri());
        assertThatThrownBy(() -> open(settings))
            .isInstanceOf(PermacodeException.class)
            .hasNoCause()
            .hasMessageContaining("***")
            .hasMessageNotContaining("hunter2");
      }
      assertFails(() -> open(Map.of("uri", server.uri())), Kind.DENIED, "Not authorized");
    }
  }

  @Test
  void eachLoadTakesTheKeysThatAreVendedThen() throws Exception {
    String warehouse = "s3a://" + Minio.shared().newBucket();
    AtomicReference<String> secret =
        new AtomicReference<>(System.getProperty("aws.secretAccessKey"));
    try (JdbcCatalog backend = backend(warehouse);
        RestCatalogServer server = new RestCatalogServer(backend)) {
      server.beforeEachRequest(
          request ->
              assertThat(request.headers().entries("X-Iceberg-Access-Delegation")).isNotEmpty());
      server.editAnswers(
          answer ->
              answer instanceof LoadTableResponse table
                  ? LoadTableResponse.builder()
                      .withTableMetadata(table.tableMetadata())
                      .addCredential(keys("s3", "too short a prefix"))
                      .addCredential(keys(warehouse + "/ads/events", secret.get()))
                      .addCredential(keys(warehouse + "/ads/events/of/another", "wrong"))
                      .build()
                  : answer);
      Map<String, String> settings =
          Map.of(
              "uri", server.uri(),
              "s3.endpoint", Minio.shared().endpoint().toString(),
              "s3.access-key-id", "old",
              "s3.secret-access-key", "old",
              "s3.session-token", "old");
      try (TableCatalog catalog = open(settings)) {
        createAndRace(catalog);
        secret.set(SECRET);
        assertThatThrownBy(() -> catalog.load(EVENTS).files("main"))
            .hasStackTraceContaining("SignatureDoesNotMatch")
            .hasMessageNotContaining(SECRET);
      }
    }
  }

  private static ImmutableCredential keys(String prefix, String secret) {
    return ImmutableCredential.builder()
        .prefix(prefix)
        .putConfig("s3.access-key-id", System.getProperty("aws.accessKeyId"))
        .putConfig("s3.secret-access-key", secret)
        .build();
  }
}
