package dev.permacode.gateway.service;

import dev.permacode.client.Assigned;
import dev.permacode.client.Dictionary;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Mark;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.security.Identity;
import dev.permacode.core.values.Reading;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** The cluster's dictionaries, kept open because they cache where their shards are. */
public final class Dictionaries {
  private static final Duration KEPT_FOR = Duration.ofSeconds(1);
  private static final int MOST_KEPT = 256;

  private record Wanted(String dictionary, Optional<Long> version) {}

  private record Pinned(String dictionary, long version, Reading reading) {}

  private record Kept(Snapshot checkingName, Deadline fresh) {}

  private final Permacode cluster;
  private final SharedQuestions<Wanted, Snapshot> versions;
  private final Map<String, Dictionary> opened = new ConcurrentHashMap<>();

  private final Map<Pinned, Kept> kept = new ConcurrentHashMap<>();

  /** The last version of each that was read as another kind, which knows its spellings. */
  private final Map<String, Snapshot> surveyed = new ConcurrentHashMap<>();

  public Dictionaries(Permacode cluster) {
    this.cluster = cluster;
    this.versions = new SharedQuestions<>(cluster.context().scheduler());
  }

  /** It follows the name. */
  public Dictionary named(String name) {
    // Not computeIfAbsent, which would hold a lock while the cluster is asked.
    Dictionary dictionary = opened.get(name);
    if (dictionary == null) {
      dictionary = cluster.dictionary(name);
      opened.put(name, dictionary);
    }
    return dictionary;
  }

  /** Each call goes by who has the name now. Its mark is what ties it to earlier calls. */
  public Snapshot at(Request.Pin pin) {
    Snapshot snapshot = versions.ask(new Wanted(pin.dictionary(), pin.version()), () -> fetch(pin));
    pin.mark().ifPresent(given -> snapshot.checkMark(given, "the request"));
    return snapshot;
  }

  /** The catalog checks the name as it tells of a version, so one question nearly always does. */
  private Snapshot fetch(Request.Pin pin) {
    Dictionary known = named(pin.dictionary());
    if (pin.version().isEmpty()) {
      return known.latest();
    }
    try {
      return known.fixed().at(pin.version().get());
    } catch (PermacodeException mayHaveLostTheName) {
      mayHaveLostTheName.rethrowUnless(PermacodeException.Kind.NOT_FOUND);
      return known.fixedAnew().at(pin.version().get());
    }
  }

  /** An encode stores nothing in the cluster, since its caller may have no right to. */
  public Snapshot at(Request.Encode encode, Optional<Identity> caller) {
    String name = encode.pin().dictionary();
    Snapshot version = at(encode.pin()).onBehalfOf(caller);
    Snapshot reading =
        version.readingPrivately(encode.reading(), surveyed.getOrDefault(name, version));
    if (reading.rule().kind() != version.rule().kind()) {
      surveyed.put(name, reading);
    }
    return reading;
  }

  /**
   * Makes an encode that may be repeated. For a version that was read just now it doesn't ask the
   * catalog: the nodes check the name as they look the values up.
   */
  public <T> T encode(
      Request.Encode encode, Optional<Identity> caller, Function<Snapshot, T> lookUp) {
    Request.Pin pin = encode.pin();
    if (pin.version().isEmpty()) {
      return lookUp.apply(at(encode, caller));
    }
    Pinned key = new Pinned(pin.dictionary(), pin.version().get(), encode.reading());
    Kept known = kept.get(key);
    if (known != null && !known.fresh.passed()) {
      try {
        pin.mark().ifPresent(given -> known.checkingName.checkMark(given, "the request"));
        return lookUp.apply(known.checkingName.onBehalfOf(caller));
      } catch (PermacodeException failure) {
        // Only these come after the name has been checked, or the time has been used up.
        if (failure.kind() == Kind.MISSING || failure.kind() == Kind.UNAVAILABLE) {
          throw failure;
        }
      }
    }
    Deadline fresh = new Deadline(cluster.context().scheduler(), KEPT_FOR);
    Snapshot version = at(encode, caller);
    if (kept.size() >= MOST_KEPT) {
      kept.clear();
    }
    kept.put(key, new Kept(version.checkingName(), fresh));
    return lookUp.apply(version);
  }

  /** What an answer says beside its rows, under the names that the command line's JSON has. */
  public Map<String, Object> report(Request.Pin pin, Snapshot snapshot) {
    return report(pin.dictionary(), snapshot.mark());
  }

  public Map<String, Object> report(Request.Encode encode, Snapshot snapshot, long invalid) {
    Map<String, Object> report = report(encode.pin(), snapshot);
    report.put("invalid", invalid);
    return report;
  }

  public Map<String, Object> report(Request.Load load, LoadResult result) {
    Map<String, Object> report = report(load.dictionary(), result.mark());
    report.put("load_id", result.loadId());
    report.put("rows", result.rows());
    report.put("nulls", result.nulls());
    report.put("invalid", result.invalid());
    report.put("new", result.added());
    return report;
  }

  public Map<String, Object> report(Request.Assign assign, Assigned assigned, UnfitCells unfit) {
    Map<String, Object> report = report(assign.dictionary(), assigned.mark());
    report.put("invalid", assigned.invalid() + unfit.rows());
    return report;
  }

  private Map<String, Object> report(String name, Mark mark) {
    Map<String, Object> report = new LinkedHashMap<>();
    report.put("dictionary", name);
    report.put("identity", mark.dictionary());
    report.put("version", mark.version());
    report.put("size", mark.size());
    report.put(Mark.KEY, mark.abridged().toString());
    return report;
  }
}
