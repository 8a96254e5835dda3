package dev.permacode.bench.lab;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.permacode.bench.BenchException;
import java.io.Closeable;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * A witness in a bucket that seems far away: MinIO on loopback, behind a delay for each request.
 */
public final class FarWitness implements Closeable {
  static final int PORTS = 3;
  static final String LOCATION = "s3://witness/bench";

  private static final String KEY = "permacode";
  private static final String SECRET = "not-a-secret";
  private static final Pattern REQUEST = Pattern.compile("(GET|PUT|POST|HEAD|DELETE) /");
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final Duration delay;
  private final int storePort;
  private final ServerSocket front;
  private final Process store;

  FarWitness(Path folder, int firstPort, Duration delay) throws IOException {
    this.delay = delay;
    this.storePort = firstPort + 1;
    this.front = new ServerSocket(firstPort, 0, LOOPBACK);
    // MinIO takes each folder in its data for a bucket.
    Files.createDirectories(folder.resolve("data/witness"));
    ProcessBuilder builder =
        new ProcessBuilder(
            program(),
            "server",
            folder.resolve("data").toString(),
            "--address=127.0.0.1:" + storePort,
            "--console-address=127.0.0.1:" + (firstPort + 2),
            "--certs-dir=" + folder,
            "--quiet");
    builder.environment().put("MINIO_ROOT_USER", KEY);
    builder.environment().put("MINIO_ROOT_PASSWORD", SECRET);
    builder.environment().put("MINIO_UPDATE", "off");
    builder.environment().put("MINIO_BROWSER", "off");
    builder.environment().put("AWS_EC2_METADATA_DISABLED", "true");
    Path log = folder.resolve("log");
    this.store =
        builder.redirectErrorStream(true).redirectOutput(Redirect.appendTo(log.toFile())).start();
    while (!isReady()) {
      if (!store.isAlive()) {
        throw new BenchException("MinIO did not start: " + Files.readString(log));
      }
      Meter.pause(Duration.ofMillis(100));
    }
    Thread.startVirtualThread(this::accept);
  }

  /** Where .ci/run installs it, unless PERMACODE_MINIO names another. */
  private static String program() {
    return Objects.requireNonNullElse(
        System.getenv("PERMACODE_MINIO"),
        System.getProperty("user.home") + "/.cache/permacode/minio/bin/minio");
  }

  private boolean isReady() {
    URI health = URI.create("http://127.0.0.1:" + storePort + "/minio/health/cluster");
    try {
      var probe = (HttpURLConnection) health.toURL().openConnection();
      return probe.getResponseCode() == HttpURLConnection.HTTP_OK;
    } catch (IOException notYet) {
      return false;
    }
  }

  /** What to put before a command, so that its s3:// paths lead here and nowhere else. */
  List<String> environment() {
    String endpoint = "http://127.0.0.1:" + front.getLocalPort();
    return List.of(
        "env",
        "AWS_ENDPOINT_URL=" + endpoint,
        "AWS_ENDPOINT_URL_S3=" + endpoint,
        "AWS_REGION=us-east-1",
        "AWS_ACCESS_KEY_ID=" + KEY,
        "AWS_SECRET_ACCESS_KEY=" + SECRET,
        "AWS_EC2_METADATA_DISABLED=true",
        "AWS_CONFIG_FILE=/dev/null",
        "AWS_SHARED_CREDENTIALS_FILE=/dev/null");
  }

  private void accept() {
    try {
      while (true) {
        Socket node = front.accept();
        Socket server = new Socket(LOOPBACK, storePort);
        Thread.startVirtualThread(() -> pass(node, server));
        Thread.startVirtualThread(() -> pass(server, node));
      }
    } catch (IOException closed) {
      // The benchmark is over.
    }
  }

  private void pass(Socket from, Socket to) {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      byte[] bytes = new byte[1 << 16];
      for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
        if (REQUEST.matcher(new String(bytes, 0, count, ISO_8859_1)).lookingAt()) {
          Meter.pause(delay);
        }
        to.getOutputStream().write(bytes, 0, count);
      }
    } catch (IOException gone) {
      // The other direction has closed both.
    }
  }

  @Override
  public void close() throws IOException {
    store.destroyForcibly().onExit().join();
    front.close();
  }
}
