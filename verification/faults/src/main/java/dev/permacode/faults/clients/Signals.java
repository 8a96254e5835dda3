package dev.permacode.faults.clients;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;

/** What Java can't do to a child process by itself. */
public final class Signals {
  private Signals() {}

  public static void pause(Process process) {
    run(process, "sh", "-c", "kill -STOP " + process.pid());
  }

  public static void resume(Process process) {
    run(process, "sh", "-c", "kill -CONT " + process.pid());
  }

  /** A pause takes hold of each thread only when its system call has ended. */
  public static void awaitStandstill(Process process) {
    File[] threads = new File("/proc/" + process.pid() + "/task").listFiles();
    for (File thread : threads == null ? new File[0] : threads) {
      while (isAtWork(thread.toPath())) {
        Waits.sleep(1);
      }
    }
  }

  private static boolean isAtWork(Path thread) {
    try {
      return Files.readString(thread.resolve("stat")).matches("(?s).*\\) [RSD] .*");
    } catch (IOException ended) {
      return false;
    }
  }

  /** Writes past this many bytes of any file are cut short and then fail, as on a full disk. */
  public static void limitFileSize(Process process, String bytes) {
    run(process, "prlimit", "--pid=" + process.pid(), "--fsize=" + bytes + ":");
  }

  private static void run(Process target, String... command) {
    if (!target.isAlive()) {
      return;
    }
    try {
      Process tool = new ProcessBuilder(command).redirectError(Redirect.DISCARD).start();
      if (tool.onExit().join().exitValue() != 0 && !Waits.forExit(target, Recorder.PATIENCE)) {
        throw new IllegalStateException("Failed: " + String.join(" ", command));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
