package dev.permacode.faults.cluster;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.permacode.faults.clients.Recorder;
import dev.permacode.faults.clients.Signals;
import dev.permacode.faults.clients.Waits;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A process that should run until it is told to stop, and what can be done to it. */
public class Daemon {
  private static final int KILLED_BY_SIGTERM = 128 + 15;

  private final String name;
  private final ProcessBuilder command;
  private final Path logFile;
  private final Recorder recorder;
  private @Nullable Process process;

  private boolean paused;
  private boolean diskFull;
  private boolean stopping;
  private boolean mayExit;

  Daemon(String name, ProcessBuilder command, Path logFile, Recorder recorder) {
    this.name = name;
    this.command = command.redirectErrorStream(true);
    this.logFile = logFile;
    this.recorder = recorder;
  }

  /** Ends whatever was done to the process, and starts it if it is down. */
  public void mend() throws IOException {
    if (stopping) {
      int status = awaitStop();
      recorder.expect(
          "SIGTERM ends a process with 0, unless it has only just started",
          status == 0 || status == KILLED_BY_SIGTERM,
          this + " exited: " + status);
    }
    noticeExit();
    mayExit = false;
    if (process == null) {

      Process started = command.start();
      Thread.ofPlatform().daemon().start(() -> keepLog(started));
      process = started;
    }
    if (diskFull) {
      signal(running -> Signals.limitFileSize(running, "unlimited"));
    }
    if (paused) {
      signal(Signals::resume);
    }
    diskFull = false;
    paused = false;
  }

  /** Starts a process whose disk is about to fail. It may give up, until it is next mended. */
  public void startExpectingTrouble() throws IOException {
    mend();
    mayExit = true;
  }

  /** Through a pipe, so that the log goes on while the node can't write files. */
  private void keepLog(Process started) {
    try (InputStream output = started.getInputStream();
        OutputStream log = Files.newOutputStream(logFile, CREATE, APPEND)) {
      output.transferTo(log);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void noticeExit() {
    if (process != null && !stopping && !process.isAlive()) {
      recorder.expect(
          "no process stops by itself, except with 1 when its disk fails as it starts",
          mayExit && process.exitValue() == 1,
          this + " exited: " + process.exitValue());
      process = null;
    }
  }

  public boolean hasLogged(String pattern) {
    try {
      return Pattern.compile(pattern).matcher(Files.readString(logFile)).find();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public boolean isRunning() {
    return process != null;
  }

  public void kill() {
    noticeExit();
    signal(running -> running.toHandle().destroyForcibly());
    signal(running -> running.onExit().join());
    process = null;
    diskFull = false;
    paused = false;
    stopping = false;
  }

  /** Sends SIGTERM, and doesn't wait. */
  public void askToStop() {
    signal(running -> running.toHandle().destroy());
    stopping = isRunning();
  }

  /** Returns the exit status. A process that takes too long is killed. */
  public int awaitStop() {
    Process ending = Objects.requireNonNull(process);
    Signals.resume(ending);
    Waits.forExit(ending, Recorder.PATIENCE);
    kill();
    return ending.exitValue();
  }

  public void pause() {
    signal(Signals::pause);
    paused = true;
  }

  /** Returns once none of its threads can change a file. */
  void freeze() {
    signal(Signals::pause);
    signal(Signals::awaitStandstill);
  }

  void thaw() {
    if (!paused) {
      signal(Signals::resume);
    }
  }

  public void fillDisk(int bytesLeftInEachFile) {
    signal(running -> Signals.limitFileSize(running, Integer.toString(bytesLeftInEachFile)));
    diskFull = true;
  }

  private void signal(Consumer<Process> action) {
    if (process != null) {
      action.accept(process);
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
