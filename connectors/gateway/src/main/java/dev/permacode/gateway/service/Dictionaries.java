package dev.permacode.gateway.service;

import dev.permacode.client.Assigned;
import dev.permacode.client.Dictionary;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Mark;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The cluster's dictionaries, kept open because they cache where their shards are. */
public final class Dictionaries {
  private record Wanted(String dictionary, Optional<Long> version) {}

  private final Permacode cluster;
  private final SharedQuestions<Wanted, Snapshot> versions;
  private final Map<String, Dictionary> opened = new ConcurrentHashMap<>();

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
  public Snapshot at(Request.Encode encode) {
    String name = encode.pin().dictionary();
    Snapshot version = at(encode.pin());
    Snapshot reading =
        version.readingPrivately(encode.reading(), surveyed.getOrDefault(name, version));
    if (reading.rule().kind() != version.rule().kind()) {
      surveyed.put(name, reading);
    }
    return reading;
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

  public Map<String, Object> report(Request.Assign assign, Assigned assigned) {
    Map<String, Object> report = report(assign.dictionary(), assigned.mark());
    report.put("invalid", assigned.invalid());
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
