package dev.permacode.iceberg.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.permacode.testkit.Ports;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;

/** A real PostgreSQL on loopback, whose one user is "lake". It skips the test if there is none. */
final class PostgresServer implements AutoCloseable {
  /** Debian has a folder here for each version. */
  private static final File VERSIONS = new File("/usr/lib/postgresql");

  private final Path programs;
  private final Path folder;
  private final Ports ports;
  private final int port;

  PostgresServer(Path folder, String password) throws Exception {
    File[] servers = VERSIONS.listFiles(version -> new File(version, "bin/initdb").exists());
    assumeTrue(servers != null && servers.length > 0, "PostgreSQL is not installed");
    programs = servers[0].toPath().resolve("bin");
    this.folder =
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
    ports = Ports.claim();
    port = ports.next();
    Files.writeString(folder.resolve("password"), password);
    run("initdb", "--no-sync", "-U", "lake", "-A", "scram-sha-256", "--pwfile=password");
    run("pg_ctl", "start", "-l", "server.log", "-o", "-F -h 127.0.0.1 -k '' -p " + port);
  }

  String address() {
    return "127.0.0.1:" + port + "/postgres";
  }

  private void run(String program, String... arguments) throws Exception {
    List<String> command = new ArrayList<>();
    // PostgreSQL refuses to run as root.
    if (System.getProperty("user.name").equals("root")) {
      command.addAll(List.of("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"));
    }
    command.addAll(List.of(programs.resolve(program).toString(), "-D", "data"));
    command.addAll(List.of(arguments));
    Path log = folder.resolve(program + ".log");
    ProcessBuilder builder = new ProcessBuilder(command).directory(folder.toFile());
    int status = builder.redirectErrorStream(true).redirectOutput(log.toFile()).start().waitFor();
    assertThat(status).as(Files.readString(log)).isZero();
  }

  @Override
  public void close() throws Exception {
    try (ports) {
      run("pg_ctl", "stop", "-m", "immediate");
    }
  }
}
