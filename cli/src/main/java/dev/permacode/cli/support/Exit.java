package dev.permacode.cli.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.FileErrors;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.pipeline.support.UsageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How the process ends: what it says, and with which status. A failure counts as {@link #FAILED}
 * only while it is certain that no load of this process has committed.
 */
public final class Exit {
  public static final int DONE = 0;
  public static final int FAILED = 1;
  public static final int WRONG_USAGE = 2;
  public static final int UNSETTLED = 3;

  /** How long an interrupted command gets to clean up. */
  public static final Duration TO_CLEAN_UP = Duration.ofSeconds(30);

  private static final String OUT_OF_MEMORY = "Out of memory. Allow more with --memory.";

  private final byte[] outOfMemoryLine = ("permacode: " + OUT_OF_MEMORY + "\n").getBytes(UTF_8);
  private final CompletableFuture<Boolean> toldToStop = new CompletableFuture<>();
  private final Caller caller;
  private volatile boolean interruptible = true;
  private @Nullable String unsettled;
  private final List<String> versionsCommitted = new ArrayList<>();
  private @Nullable String adviceAfterLastCommit;

  public Exit() {
    this(new ThisProcess());
  }

  public Exit(Caller caller) {
    this.caller = caller;
  }

  /** Runs the command and ends the process. A signal to stop interrupts the command's thread. */
  public void after(IntSupplier command) {
    Thread main = Thread.currentThread();
    run(command, main::interrupt, () -> report(new InterruptedException()));
  }

  /**
   * For a server, whose normal end is a signal. That only ends {@link #awaitSignal}: an interrupt
   * would break a start that is under way.
   */
  public void afterServer(IntSupplier command) {
    interruptible = false;
    run(command, () -> toldToStop.complete(true), Exit::abandonServer);
  }

  private void run(IntSupplier command, Runnable stop, IntSupplier ifStuck) {
    Thread.setDefaultUncaughtExceptionHandler(this::threadDied);
    Thrashing.onStart(this::haltOutOfMemory);
    // Made now, since the heap may be full when the signal comes.
    SystemScheduler clock = new SystemScheduler();
    Signals.onStop(
        interruptible ? Signals.LOOKS_OF_A_COMMAND : Signals.LOOKS_OF_A_SERVER,
        () -> {
          stop.run();
          clock.sleep(TO_CLEAN_UP);
          Runtime.getRuntime().halt(ifStuck.getAsInt());
        });
    try {
      System.exit(command.getAsInt());
    } catch (RuntimeException | Error e) {
      System.exit(report(e));
    } finally {
      // Only if even the report failed. The JVM's own status would be 1, whatever has committed.
      Runtime.getRuntime().halt(failedStatus());
    }
  }

  /** Others may be waiting for that thread, and with a full heap nothing can be cleaned up. */
  private synchronized void threadDied(Thread thread, Throwable failure) {
    // A server outlives other errors.
    if (!(failure instanceof OutOfMemoryError || (interruptible && failure instanceof Error))) {
      failure.printStackTrace();
      return;
    }
    try {
      report(failure);
    } catch (OutOfMemoryError again) {
      haltOutOfMemory();
    } finally {
      Runtime.getRuntime().halt(failedStatus());
    }
  }

  /** It allocates nothing. */
  private void haltOutOfMemory() {
    System.err.write(outOfMemoryLine, 0, outOfMemoryLine.length);
    Runtime.getRuntime().halt(failedStatus());
  }

  private synchronized int failedStatus() {
    return unsettled == null ? FAILED : UNSETTLED;
  }

  public void awaitSignal() {
    toldToStop.join();
  }

  /** Returns whether one has come. */
  public boolean awaitSignal(Duration atMost) {
    return new SystemScheduler().await(toldToStop, atMost);
  }

  /** As {@link #awaitSignal()}, but throws the server's own reason to stop if that comes first. */
  public void awaitSignalOr(CompletableFuture<? extends RuntimeException> failure) {
    if (CompletableFuture.anyOf(toldToStop, failure).join() instanceof RuntimeException reason) {
      throw reason;
    }
  }

  private static int abandonServer() {
    System.err.println("permacode: It did not stop in time. Check whether its disk hangs.");
    return FAILED;
  }

  /**
   * Call it before asking for a commit. It refuses once the process has been told to stop.
   *
   * @param retry such as "Run it again with --id X"
   */
  public synchronized void loadMayCommit(String retry) throws InterruptedException {
    String outcome =
        versionsCommitted.isEmpty()
            ? "The load may have committed. "
            : committed() + ", and perhaps in another dictionary. ";
    String advice = outcome + retry + " to settle it.";
    caller.ifCutShort(advice);
    caller.refuseIfAskedToStop();
    unsettled = advice;
  }

  /** Call it for each dictionary, with such words as "version 7". */
  public synchronized void loadCommitted(String retry, String version) {
    versionsCommitted.add(version);
    adviceAfterLastCommit = "%s. %s to get its codes.".formatted(committed(), retry);
    unsettled = adviceAfterLastCommit;
  }

  private String committed() {
    return "The load committed as " + String.join(" and ", versionsCommitted);
  }

  public synchronized void loadRefused() {
    unsettled = adviceAfterLastCommit;
  }

  /** Tells the user what went wrong, and returns the exit status. */
  public synchronized int report(Throwable failure) {
    if (unsettled == null && failure instanceof StandardOutputException e && e.readerLeft()) {
      return FAILED;
    }
    boolean isUnknown =
        failure instanceof PermacodeException e
            && e.kind() == PermacodeException.Kind.OUTCOME_UNKNOWN;
    String interrupted =
        isUnknown && unsettled == null
            ? "Interrupted. It may have taken effect: run it again to settle that."
            : "Interrupted.";
    String cause = interruptible && caller.askedToStop() ? interrupted : describe(failure);
    caller
        .messages()
        .println(
            "permacode: " + Terminal.message(cause + (unsettled == null ? "" : " " + unsettled)));
    if (isUnknown) {
      return UNSETTLED;
    }
    return unsettled == null && failure instanceof UsageException ? WRONG_USAGE : failedStatus();
  }

  private static boolean lacksDescriptors(@Nullable Throwable failure) {
    return failure != null
        && (String.valueOf(failure.getMessage()).contains("Too many open files")
            || lacksDescriptors(failure.getCause()));
  }

  public String describe(Throwable failure) {
    return switch (failure) {
      case PermacodeException e when e.kind() != PermacodeException.Kind.INTERNAL -> e.getMessage();
      case UsageException _, StandardOutputException _ -> String.valueOf(failure.getMessage());
      case IOException e -> FileErrors.reason(e) + ".";
      case UncheckedIOException e -> describe(Objects.requireNonNull(e.getCause()));
      case OutOfMemoryError e when String.valueOf(e.getMessage()).contains("native thread") ->
          "No more threads can be started. Raise the system's or the container's limit on tasks.";
      case OutOfMemoryError _ -> OUT_OF_MEMORY;
      case Throwable _ when lacksDescriptors(failure) ->
          "Too many open files. Raise the limit (ulimit -n).";
      default -> {
        failure.printStackTrace(caller.messages());
        yield "This is a bug in Permacode. Please report it, with the trace above.";
      }
    };
  }
}
