package dev.permacode.testkit;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A real S3 server on loopback, for all the tests of one JVM. It ends with that. */
public final class Minio {
  private static final String REGION = "us-east-1";
  private static final String KEY = "permacode";
  private static final String SECRET = "not-a-secret";

  /** A shell that outlives this JVM by a moment, however that ends, and cleans up. */
  private static final String SCRIPT =
      """
      "$1" server "$2/data" --address "$3" --console-address "$4" --certs-dir "$2" --quiet &
      read -r; kill -9 $!; wait; rm -rf "$2"
      """;

  private static @Nullable Minio shared;

  private final Path folder = Files.createTempDirectory("permacode-minio-");
  private final int port = Ports.reserve();
  private final Process server;

  private Minio() throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(
            "bash", "-c", SCRIPT, "-", program(), folder.toString(), address(0), address(1));
    builder.environment().put("MINIO_ROOT_USER", KEY);
    builder.environment().put("MINIO_ROOT_PASSWORD", SECRET);
    builder.environment().put("MINIO_UPDATE", "off");
    builder.environment().put("AWS_EC2_METADATA_DISABLED", "true");
    builder.environment().put("MINIO_BROWSER", "off");
    server =
        builder.redirectErrorStream(true).redirectOutput(folder.resolve("log").toFile()).start();
    Cli.waitUntil(this::isReady);
  }

  /** Where .ci/run installs it, unless PERMACODE_MINIO names another. */
  public static String program() {
    return Objects.requireNonNullElse(
        System.getenv("PERMACODE_MINIO"),
        System.getProperty("user.home") + "/.cache/permacode/minio/bin/minio");
  }

  /** From now on, this JVM's s3:// paths lead here. It skips the test if there is no MinIO. */
  public static synchronized Minio shared() throws Exception {
    assumeTrue(Files.isExecutable(Path.of(program())), "MinIO is not installed");
    if (shared == null) {
      shared = new Minio();
      System.setProperty("aws.endpointUrlS3", shared.endpoint().toString());
      System.setProperty("aws.region", REGION);
      System.setProperty("aws.accessKeyId", KEY);
      System.setProperty("aws.secretAccessKey", SECRET);
      System.setProperty("aws.disableEc2Metadata", "true");
    }
    return shared;
  }

  private String address(int offset) {
    return "127.0.0.1:" + (port + offset);
  }

  private boolean isReady() {
    try {
      var probe =
          (HttpURLConnection) endpoint().resolve("/minio/health/cluster").toURL().openConnection();
      return server.isAlive() && probe.getResponseCode() == HttpURLConnection.HTTP_OK;
    } catch (IOException notYet) {
      return false;
    }
  }

  public URI endpoint() {
    return URI.create("http://" + address(0));
  }

  /** Returns the name of a new, empty one. */
  public String newBucket() throws Exception {
    String name = "b-" + UUID.randomUUID();
    curl(name, "-XPUT");
    return name;
  }

  public void keepVersionsIn(String bucket) throws Exception {
    curl(
        bucket + "?versioning=",
        "-XPUT",
        "-d",
        "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>");
  }

  /** A request by another client than the product's. The path is already escaped. */
  public String curl(String path, Object... options) throws Exception {
    return Cli.in(folder)
        .launchedBy("curl", "-sS", "--fail-with-body", "--noproxy", "*", "--path-as-is")
        .run(
            List.of("--aws-sigv4", "aws:amz:" + REGION + ":s3", "-u", KEY + ":" + SECRET),
            List.of("-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"),
            List.of(options),
            endpoint() + "/" + path)
        .succeeded()
        .out();
  }

  /** The commands of {@code cli}, with settings that lead to that endpoint and nowhere else. */
  public static Cli reaching(URI endpoint, Cli cli) {
    Map<String, String> settings =
        Map.of(
            "AWS_ENDPOINT_URL",
            endpoint.toString(),
            "AWS_ENDPOINT_URL_S3",
            endpoint.toString(),
            "AWS_REGION",
            REGION,
            "AWS_ACCESS_KEY_ID",
            KEY,
            "AWS_SECRET_ACCESS_KEY",
            SECRET,
            "AWS_EC2_METADATA_DISABLED",
            "true",
            "AWS_CONFIG_FILE",
            "/dev/null",
            "AWS_SHARED_CREDENTIALS_FILE",
            "/dev/null");
    for (var setting : settings.entrySet()) {
      cli = cli.with(setting.getKey(), setting.getValue());
    }
    return cli;
  }
}
