package dev.permacode.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.cli.support.Folders;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A node's or a worker's process, as its files in the cluster's folder tell of it.
 *
 * @param words how its command line starts, and no other's
 */
record Daemon(Path cluster, String name, List<String> words) {
  private static final int LOG_BYTES_SEARCHED = 1 << 16;
  private static final String ERROR_PREFIX = "permacode: ";

  /** A process that this command started, and where its part of the log begins. */
  record Launch(Path log, Process process, long logStart) {
    List<String> logged() throws IOException {
      try (InputStream in = Files.newInputStream(log)) {
        in.skipNBytes(Math.max(logStart, Files.size(log) - LOG_BYTES_SEARCHED));
        return new String(in.readAllBytes(), UTF_8)
            .lines()
            .filter(line -> !line.isBlank() && !line.startsWith("\t"))
            .toList();
      }
    }

    /** Why it ended: the command's own message or, failing that, the JVM's last words. */
    String cause() throws IOException {
      List<String> lines = logged();
      return lines.stream()
          .filter(line -> line.startsWith(ERROR_PREFIX))
          .map(line -> line.substring(ERROR_PREFIX.length()))
          .findFirst()
          .orElse(String.join(" ", lines.subList(Math.max(0, lines.size() - 3), lines.size())));
    }
  }

  Path log() {
    return file(".log");
  }

  private Path file(String ending) {
    return cluster.resolve(name + ending);
  }

  Launch launch(List<String> arguments) throws IOException {
    // In a session of its own, it outlives the terminal and misses its Ctrl-C.
    List<String> command =
        new ArrayList<>(List.of("setsid", System.getProperty("permacode.launcher")));
    command.addAll(words);
    command.addAll(arguments);
    long logStart = log().toFile().length();
    Process process =
        new ProcessBuilder(command)
            .directory(cluster.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log().toFile()))
            .start();
    try {
      Folders.replace(file(".pid"), Long.toString(process.pid()));
    } catch (IOException e) {
      process.destroyForcibly();
      throw e;
    }
    return new Launch(log(), process, logStart);
  }

  /** The process in the pid file, unless it has ended or its number now belongs to another. */
  Optional<ProcessHandle> process() throws IOException, InterruptedException {
    long pid;
    try {
      pid = Long.parseLong(Files.readString(file(".pid")).strip());
    } catch (NoSuchFileException | NumberFormatException e) {
      return Optional.empty();
    }
    // The arguments are blank for a moment while the launcher turns into Java.
    for (int look = 0; look < 3 && ProcessHandle.of(pid).isPresent(); look++) {
      if (isThis(pid)) {
        return ProcessHandle.of(pid);
      }
      Thread.sleep(20);
    }
    return Optional.empty();
  }

  /** False once the process has exited, even if nobody has collected its status. */
  boolean isThis(long pid) {
    try {
      // ProcessHandle gives up on a command line of over 4 KB.
      return new String(Files.readAllBytes(Path.of("/proc/" + pid + "/cmdline")), UTF_8)
          .contains("\0" + String.join("\0", words) + "\0");
    } catch (IOException gone) {
      return false;
    }
  }

  /** A paused process acts on SIGTERM only after SIGCONT, which Java can't send. */
  static void wake(List<ProcessHandle> processes) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -CONT \"$@\"", "sh"));
    processes.forEach(process -> command.add(Long.toString(process.pid())));
    new ProcessBuilder(command).redirectError(Redirect.DISCARD).start().waitFor();
  }

  void forgetProcess() throws IOException {
    Files.deleteIfExists(file(".pid"));
  }
}
