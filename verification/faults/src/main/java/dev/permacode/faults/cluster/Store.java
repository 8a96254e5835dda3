package dev.permacode.faults.cluster;

import dev.permacode.core.env.Address;
import dev.permacode.faults.clients.Bucket;
import dev.permacode.faults.clients.Recorder;
import dev.permacode.faults.clients.Waits;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;

/** A real MinIO on loopback, behind a link that can fail. */
public final class Store implements Closeable {
  public final Daemon server;

  final Bucket bucket;

  private final Link.Flow requests = new Link.Flow();
  private final Link.Flow answers = new Link.Flow();
  private final Link link;

  /** It takes the ports that have the numbers 1 to 3. */
  Store(Path folder, IntFunction<Address> ports, Recorder recorder) throws IOException {
    Address own = ports.apply(1);
    Address entrance = ports.apply(2);
    ProcessBuilder command =
        new ProcessBuilder(
            program().orElseThrow().toString(),
            "server",
            folder.toString(),
            "--address=" + own,
            "--console-address=" + ports.apply(3),
            "--certs-dir=" + folder + "-certs",
            "--quiet");
    command
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                Bucket.KEY,
                "MINIO_ROOT_PASSWORD",
                Bucket.SECRET,
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off",
                "AWS_EC2_METADATA_DISABLED",
                "true"));
    link =
        new Link(
            new InetSocketAddress(entrance.host(), entrance.port()),
            new InetSocketAddress(own.host(), own.port()),
            requests,
            answers,
            Optional.empty());
    bucket = new Bucket(own.toString(), entrance.toString());
    server = new Daemon("store", command, Path.of(folder + ".log"), recorder);
    server.mend();
    bucket.create();
  }

  /** Where .ci/run installs it, unless PERMACODE_MINIO names another. */
  public static Optional<Path> program() {
    String usual = System.getProperty("user.home") + "/.cache/permacode/minio/bin/minio";
    return Optional.of(Path.of(System.getenv().getOrDefault("PERMACODE_MINIO", usual)))
        .filter(Files::isExecutable);
  }

  public void cutOff() {
    requests.cut = true;
  }

  /** For a moment it does what it is asked, and nobody ever learns of that. */
  public void loseAnswers(int millis) {
    answers.cut = true;
    Waits.sleep(millis);
    link.reset();
    answers.cut = false;
  }

  void mend() throws IOException {
    requests.cut = false;
    server.mend();
  }

  @Override
  public void close() throws IOException {
    server.kill();
    link.close();
  }
}
