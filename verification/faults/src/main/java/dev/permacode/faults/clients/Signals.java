package dev.permacode.faults.clients;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;

/** What Java can't do to a child process by itself. */
public final class Signals {
  private Signals() {}

  public static void pause(Process process) {
    run(process, "sh", "-c", "kill -STOP " + process.pid());
  }

  public static void resume(Process process) {
    run(process, "sh", "-c", "kill -CONT " + process.pid());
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
