package dev.permacode.faults.clients;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.faults.check.Event;
import dev.permacode.faults.check.Event.Call;
import dev.permacode.faults.check.Event.Input;
import dev.permacode.faults.check.Event.Outcome;
import dev.permacode.faults.check.RecordFormat;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Writes a record, and is the one clock of all the clients in it. */
public final class Recorder implements AutoCloseable {
  /** Many times what any recovery should take: past this, it is a hang. */
  public static final Duration PATIENCE = Duration.ofSeconds(90);

  /** What a fault may cause. Any other error is a wrong answer. */
  private static final Set<Kind> EXCUSES =
      EnumSet.of(Kind.UNAVAILABLE, Kind.DAMAGED, Kind.DISK_FULL, Kind.HALTED, Kind.OUTCOME_UNKNOWN);

  /** Thrown once a hang is on record, since what was to follow depended on its end. */
  public static final class Hang extends RuntimeException {
    private static final long serialVersionUID = 1L;

    Hang(String what) {
      super("Waited in vain: " + what);
    }
  }

  private final BufferedWriter file;

  /** The clock never steps, but starts from the wall's so that it can be read beside the logs. */
  private final long originMicros =
      ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - System.nanoTime() / 1000;

  public Recorder(Path path) throws IOException {
    file = Files.newBufferedWriter(path, StandardOpenOption.CREATE_NEW);
  }

  public long now() {
    return originMicros + System.nanoTime() / 1000;
  }

  /** A call that has just returned. */
  Call endCall(Subject subject, String client, long startMicros) {
    return new Call(subject.name, subject.history, client, startMicros, now());
  }

  void add(Event event) {
    String line = RecordFormat.line(event);
    synchronized (file) {
      try {
        file.write(line);
        file.flush();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Runs a load, and records what the writer was told. */
  Event.Load load(Subject subject, Input input, String client, Supplier<Answer> writer) {
    long start = now();
    Event.Load run;
    try {
      Answer got = writer.get();
      Call call = endCall(subject, client, start);
      run = new Event.Load(call, input, Outcome.COMMITTED, got.version(), got.codes(), "");
      subject.saw(got.version().number());
    } catch (PermacodeException e) {
      Outcome outcome =
          switch (e.kind()) {
            case OUTCOME_UNKNOWN -> Outcome.UNKNOWN;
            case MISSING -> Outcome.OTHER_INPUT;
            case INVALID -> Outcome.RULED_OUT;
            default -> Outcome.REFUSED;
          };
      if (outcome != Outcome.OTHER_INPUT && outcome != Outcome.RULED_OUT) {
        checkExcuse(e);
      }
      Call call = endCall(subject, client, start);
      run = new Event.Load(call, input, outcome, null, null, words(e));
    }
    add(run);
    return run;
  }

  /** Runs a read, and records it only if it fails. */
  <T> Optional<T> attempt(Subject subject, String client, Supplier<T> read) {
    long start = now();
    try {
      return Optional.of(read.get());
    } catch (PermacodeException e) {
      if (e.kind() != Kind.NOT_FOUND || !subject.isAbandoned()) {
        checkExcuse(e);
      }
      add(new Event.Unanswered(endCall(subject, client, start), words(e)));
      return Optional.empty();
    }
  }

  /** The same for a step that gives no answer. Returns whether it was done. */
  boolean attemptStep(Subject subject, String client, Runnable step) {
    return attempt(
            subject,
            client,
            () -> {
              step.run();
              return true;
            })
        .isPresent();
  }

  void checkExcuse(PermacodeException e) {
    expect("an error is one that a fault explains", EXCUSES.contains(e.kind()), words(e));
  }

  private static String words(PermacodeException e) {
    return e.kind() + ": " + e.getMessage();
  }

  public void fault(String kind, Object target) {
    add(new Event.Fault(now(), kind, target.toString()));
  }

  public void endPhase(String name, long fromMicros) {
    add(new Event.Phase(name, fromMicros, now()));
  }

  /** Says that no load can have committed from then until now. */
  public void wasClosed(long fromMicros, String why) {
    add(new Event.Closed(fromMicros, now(), why));
  }

  public void expect(String what, boolean met, Object detail) {
    add(new Event.Expected(now(), what, met, met ? "" : detail.toString()));
  }

  /** Tries until the attempt names no obstacle. */
  public void expectSoon(String what, Supplier<String> attempt) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    String obstacle = attempt.get();
    while (!obstacle.isEmpty() && System.nanoTime() - deadline < 0) {
      Waits.sleep(100);
      obstacle = attempt.get();
    }
    expect(what, obstacle.isEmpty(), obstacle);
    if (!obstacle.isEmpty()) {
      throw new Hang(what);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
