package dev.permacode.faults.clients;

import dev.permacode.client.Assigned;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Permacode;
import dev.permacode.client.RowStream;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.ValueKind;
import dev.permacode.faults.check.Event;
import dev.permacode.faults.check.Event.Call;
import dev.permacode.faults.check.Event.Input;
import dev.permacode.faults.check.Event.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The client library, with every call and its answer put on record. */
public final class Library implements Loader {
  private static final int BATCH_ROWS = 8000;

  public final Permacode permacode;
  private final Recorder recorder;
  private final Map<String, Dictionary> opened = new ConcurrentHashMap<>();

  public Library(Permacode permacode, Recorder recorder) {
    this.permacode = permacode;
    this.recorder = recorder;
  }

  /** Its name has passed to another dictionary. */
  public void forget(Subject subject) {
    opened.remove(subject.name);
  }

  Dictionary open(Subject subject) {
    Dictionary known = opened.get(subject.name);
    if (known == null) {
      known = permacode.dictionary(subject.name).fixed();
      opened.put(subject.name, known);
    }
    return known;
  }

  @Override
  public Event.Load load(Subject subject, Input input) {
    return load(subject, input, () -> {});
  }

  public Event.Load load(Subject subject, Input input, Runnable beforeCommit) {
    return load(
        subject,
        input,
        "library",
        load -> {
          RowStream stream = fill(load.newStream(), input.values());
          beforeCommit.run();
          return new Answer(confirmed(subject, load.commit()), codesOf(stream));
        });
  }

  Event.Load load(Subject subject, Input input, String client, Function<Load, Answer> commit) {
    return recorder.load(
        subject,
        input,
        client,
        () -> {
          try (Load load =
              open(subject)
                  .begin(new LoadOptions(input.loadId(), input.part(), input.parts(), true))) {
            return commit.apply(load);
          }
        });
  }

  void getOrAssign(Subject subject, List<@Nullable String> values) {
    long start = recorder.now();
    try {
      Assigned got = open(subject).getOrAssign(Strings.of(values));
      long version = got.mark().version();
      recorder.add(
          new Event.Assigned(
              call(subject, start), values, Event.Outcome.COMMITTED, version, list(got.codes())));
      subject.saw(version);
    } catch (PermacodeException e) {
      recorder.checkExcuse(e);
      Event.Outcome outcome =
          e.kind() == Kind.OUTCOME_UNKNOWN ? Event.Outcome.UNKNOWN : Event.Outcome.REFUSED;
      recorder.add(new Event.Assigned(call(subject, start), values, outcome, -1, List.of()));
    }
  }

  static RowStream fill(RowStream stream, List<@Nullable String> values) {
    for (int from = 0; from < values.size(); from += BATCH_ROWS) {
      stream.add(Strings.of(values.subList(from, Math.min(values.size(), from + BATCH_ROWS))));
    }
    stream.end();
    return stream;
  }

  static Version confirmed(Subject subject, LoadResult result) {
    subject.keep(result.version(), result.mark());
    return new Version(result.version(), result.loadId(), result.added(), 0, result.size());
  }

  private static Version versionOf(dev.permacode.core.protocol.Version listed) {
    return new Version(
        listed.version(), listed.loadId(), listed.added(), listed.retired(), listed.size());
  }

  static List<@Nullable Long> codesOf(RowStream stream) {
    List<@Nullable Long> codes = new ArrayList<>();
    for (Codes next; (next = stream.nextCodes()) != null; ) {
      codes.addAll(list(next));
    }
    return codes;
  }

  public Optional<Snapshot> latest(Subject subject) {
    return pin(subject, true, () -> open(subject).latest());
  }

  /** The version must be one that some client has seen. */
  public Optional<Snapshot> at(Subject subject, long version) {
    Optional<Snapshot> pinned = pin(subject, false, () -> open(subject).at(version));
    if (pinned.isPresent() && pinned.get().version() != version) {
      recorder.expect("a reader gets the version that it names", false, pinned.get());
    }
    return pinned;
  }

  private Optional<Snapshot> pin(Subject subject, boolean latest, Supplier<Snapshot> request) {
    long start = recorder.now();
    Optional<Snapshot> pinned = recorder.attempt(subject, "library", request);
    pinned.ifPresent(
        got -> {
          recorder.add(new Event.Pinned(call(subject, start), latest, got.version(), got.size()));
          subject.saw(got.version());
          subject.anyMark().ifPresent(other -> mix(subject, got, other));
        });
    return pinned;
  }

  private void mix(Subject subject, Snapshot snapshot, Subject.Marked other) {
    long start = recorder.now();
    boolean accepted = accepts(() -> snapshot.checkMark(other.mark(), "some codes"));
    Event.Stamp own = subject.stamp(snapshot.version(), snapshot.mark());
    recorder.add(new Event.Mixed(call(subject, start), own, other.stamp(), accepted));
  }

  /** False if the request is refused as invalid. */
  public static boolean accepts(Runnable request) {
    try {
      request.run();
      return true;
    } catch (PermacodeException e) {
      e.rethrowUnless(Kind.INVALID);
      return false;
    }
  }

  /** Returns what stands in its way; empty if nothing. */
  public String resume(Subject subject, long after, BooleanSupplier isRightlyRefused) {
    long start = recorder.now();
    try {
      Version version = versionOf(permacode.resume(subject.name, after));
      recorder.add(new Event.Resumed(call(subject, start), after, version));
      subject.saw(version.number());
      return "";
    } catch (PermacodeException e) {
      // Such a refusal stays off the record, so that it accounts for no resumption.
      if (e.kind() != Kind.INVALID || !isRightlyRefused.getAsBoolean()) {
        recorder.checkExcuse(e);
        recorder.add(new Event.Resumed(call(subject, start), after, null));
      }
      return e.getMessage();
    }
  }

  /** The dictionary's size, if loads alone have taken it past this code. */
  public OptionalLong sizeIfLoadedPast(Subject subject, long code) {
    AtomicReference<List<Version>> listed = new AtomicReference<>(List.of());
    recorder.expectSoon(
        "versions are listed after a refusal",
        () ->
            recorder.attemptStep(subject, "library", () -> listed.set(versionsOf(subject)))
                ? ""
                : subject.name);
    List<Version> versions = listed.get();
    return versions.stream().anyMatch(it -> it.loadId().isEmpty() && it.size() >= code)
        ? OptionalLong.empty()
        : versions.stream().mapToLong(Version::size).filter(size -> size > code).max();
  }

  private List<Version> versionsOf(Subject subject) {
    return open(subject).versions().stream().map(Library::versionOf).toList();
  }

  boolean alterToUuids(Subject subject) {
    recorder.add(new Event.Altering(call(subject, recorder.now())));
    return read(
        subject,
        call -> {
          open(subject).alter(ValueKind.UUID);
          return new Event.Altered(call.get());
        });
  }

  /** This and the other reads return whether an answer came. */
  public boolean encode(Subject subject, Snapshot snapshot, List<@Nullable String> values) {
    return read(
        subject,
        call -> {
          List<@Nullable Long> codes = list(snapshot.find(Strings.of(values)));
          return new Event.Encoded(call.get(), snapshot.version(), values, codes);
        });
  }

  public boolean decode(Subject subject, Snapshot snapshot, List<Long> codes) {
    return read(
        subject,
        call -> {
          List<@Nullable String> values = unlessMissing(() -> decode(snapshot, codes));
          return new Event.Decoded(call.get(), snapshot.version(), codes, values);
        });
  }

  private static List<@Nullable String> decode(Snapshot snapshot, List<Long> codes) {
    Strings got = snapshot.decode(new Codes(codes.stream().mapToLong(c -> c).toArray()));
    List<@Nullable String> values = new ArrayList<>();
    for (int row = 0; row < got.count(); row++) {
      values.add(got.text(row));
    }
    return values;
  }

  static <T> @Nullable T unlessMissing(Supplier<T> read) {
    try {
      return read.get();
    } catch (PermacodeException e) {
      if (e.kind() == Kind.MISSING) {
        return null;
      }
      throw e;
    }
  }

  boolean listVersions(Subject subject) {
    return read(
        subject,
        call -> {
          List<Version> versions = versionsOf(subject);
          return new Event.Listed(call.get(), versions);
        });
  }

  private boolean read(Subject subject, Function<Supplier<Call>, Event> request) {
    long start = recorder.now();
    Optional<Event> answer =
        recorder.attempt(subject, "library", () -> request.apply(() -> call(subject, start)));
    answer.ifPresent(recorder::add);
    return answer.isPresent();
  }

  private Call call(Subject subject, long start) {
    return recorder.endCall(subject, "library", start);
  }

  static List<@Nullable Long> list(Codes codes) {
    List<@Nullable Long> list = new ArrayList<>();
    for (int row = 0; row < codes.count(); row++) {
      list.add(codes.has(row) ? codes.get(row) : null);
    }
    return list;
  }
}
