package dev.permacode.pipeline.output;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.store.Location;
import dev.permacode.pipeline.manifest.Account;
import dev.permacode.pipeline.manifest.Claim;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Manifest;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides whose place a run takes in its folder, or refuses the run. A job's part is replaced whole
 * or not at all, and never at the cost of a row unless the user said to overwrite.
 */
final class Succession {
  /** By their files' names. */
  final Map<String, Manifest> manifests = new TreeMap<>();

  final List<Claim> claims = new ArrayList<>();

  private final Location folder;
  private final Plan plan;
  private final Claim own;
  private final boolean overwrite;
  private final Set<String> names;
  private final Map<Long, List<Plan.Fingerprint>> fingerprintsBySize = new HashMap<>();
  private final Map<Manifest.Input, Set<Plan.Fingerprint>> matches = new ConcurrentHashMap<>();
  private boolean replay;

  Succession(Location folder, Plan plan, Claim own, boolean overwrite) {
    this.folder = folder;
    this.plan = plan;
    this.own = own;
    this.overwrite = overwrite;
    names = Set.copyOf(plan.names());
    for (Plan.File file : plan.files()) {
      Plan.Fingerprint fingerprint = file.fingerprint();
      if (fingerprint != null) {
        fingerprintsBySize
            .computeIfAbsent(fingerprint.file().source().sizeBytes(), _ -> new ArrayList<>())
            .add(fingerprint);
      }
    }
  }

  boolean isReplay() {
    return replay;
  }

  /** The files of the runs that are replaced. */
  Set<String> earlierFiles() {
    Set<String> files = new HashSet<>();
    manifests.values().forEach(manifest -> files.addAll(manifest.names()));
    claims.forEach(claim -> files.addAll(claim.names()));
    return files;
  }

  /**
   * A claim's run may be dead or alive. If it was doing this run's work it is taken over: whichever
   * of the two finishes first stops the other.
   */
  void judgeClaims(List<Claim> found) {
    claims.clear();
    for (Claim other : found) {
      if (other.run().equals(own.run())) {
        continue;
      }
      String clash = firstClash(other);
      boolean sibling = other.job().isSiblingOf(own.job());
      if (other.failed() || isSameWork(other) || (clash != null && overwrite && !sibling)) {
        claims.add(other);
      } else if (clash != null) {
        throw PermacodeException.invalid(
            "%s belongs to %s, which has not finished. Choose another --out, or %s."
                .formatted(
                    folder.resolve(clash),
                    other.job(),
                    sibling ? "give the input another name" : "take it over with --overwrite"));
      }
    }
  }

  boolean isSameWork(Claim other) {
    Job job = other.job();
    return job.isRunOf(own.job())
        || (isSameKind(job)
            && !job.isSiblingOf(own.job())
            && firstClash(other) != null
            && !Collections.disjoint(other.inputs(), own.inputs()));
  }

  private boolean isSameKind(Job other) {
    return (other.command().equals(own.job().command())
            || (other.codesRows() && own.job().codesRows()))
        && other.dictionaryIdentity().equals(own.job().dictionaryIdentity());
  }

  private @Nullable String firstClash(Account other) {
    return other.names().stream().filter(names::contains).findFirst().orElse(null);
  }

  void judgeManifests(Map<String, Manifest> found) throws IOException, InterruptedException {
    compareInputs(found.values());
    manifests.clear();
    replay = false;
    Set<String> jobsReplaced = new HashSet<>();
    for (var entry : found.entrySet()) {
      Manifest manifest = entry.getValue();
      if (isReplaced(manifest)) {
        manifests.put(entry.getKey(), manifest);
        jobsReplaced.add(manifest.job().wholeKey());
      }
    }
    if (overwrite) {
      // The rest of another load's parts could never be read again.
      jobsReplaced.remove(own.job().wholeKey());
      found.entrySet().stream()
          .filter(entry -> jobsReplaced.contains(entry.getValue().job().wholeKey()))
          .forEach(entry -> manifests.put(entry.getKey(), entry.getValue()));
    }
  }

  /** Reads those of this run's inputs that have the size of an earlier one. */
  private void compareInputs(Collection<Manifest> found) throws IOException, InterruptedException {
    record Reading(Plan.Fingerprint fingerprint, boolean whole) {}
    Set<Reading> readings = new HashSet<>();
    List<Manifest.Input> earlier = new ArrayList<>();
    for (Manifest manifest : found) {
      for (Manifest.Entry entry : manifest.files().values()) {
        Manifest.Input input = entry.input().orElse(null);
        if (input != null && !matches.containsKey(input) && isComparable(manifest, input)) {
          earlier.add(input);
        }
      }
    }
    record Kind(long bytes, boolean whole) {}
    for (Kind kind :
        earlier.stream().map(i -> new Kind(i.bytes(), i.whole())).distinct().toList()) {
      fingerprintsBySize
          .getOrDefault(kind.bytes, List.of())
          .forEach(fingerprint -> readings.add(new Reading(fingerprint, kind.whole)));
    }
    Map<String, Set<Plan.Fingerprint>> byText = new ConcurrentHashMap<>();
    if (!readings.isEmpty()) {
      Parallel.forEach(
          List.copyOf(readings),
          reading ->
              byText
                  .computeIfAbsent(
                      reading.fingerprint.as(reading.whole), _ -> ConcurrentHashMap.newKeySet())
                  .add(reading.fingerprint));
    }
    earlier.forEach(
        input -> matches.put(input, byText.getOrDefault(input.fingerprint(), Set.of())));
  }

  /**
   * Another job's input counts only if it is one of this run's, or may have been renamed to one.
   */
  private boolean isComparable(Manifest manifest, Manifest.Input input) throws IOException {
    Job job = manifest.job();
    if (!fingerprintsBySize.containsKey(input.bytes())) {
      return false;
    }
    return job.isRunOf(own.job())
        || (isSameKind(job)
            && !job.isSiblingOf(own.job())
            && !input.path().isEmpty()
            && (own.inputs().contains(input.path()) || isGone(input)));
  }

  /** Another file may have its name now, as when a log is rotated. */
  private boolean isGone(Manifest.Input input) throws IOException {
    Location anyInput = fingerprintsBySize.values().iterator().next().getFirst().file().real();
    try {
      if (anyInput == null) {
        return false;
      }
      Location.Status status = anyInput.at(input.path()).status();
      return status == null || status.sizeBytes() != input.bytes();
    } catch (AccessDeniedException anotherUsers) {
      return false;
    }
  }

  private boolean isReplaced(Manifest manifest) throws IOException {
    Job job = manifest.job();
    boolean rerun = job.isRunOf(own.job());
    String clash = firstClash(manifest);
    String twin =
        manifest.files().entrySet().stream()
            .filter(file -> hasRows(file.getValue()) && !twinsOf(file.getValue()).isEmpty())
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(null);
    if (!rerun && clash == null && twin == null) {
      return false;
    }
    List<String> present = new ArrayList<>();
    for (String name : manifest.names()) {
      if (folder.resolve(name).status() != null) {
        present.add(name);
      }
    }
    if (present.isEmpty() || (rerun && job.sumsUp())) {
      return true;
    } else if (!overwrite) {
      checkUnedited(manifest, present);
    }
    String lost = firstLost(manifest, present, rerun);
    boolean takesAnotherCommandsName = clash != null && !job.command().equals(own.job().command());
    // Without an id, the same rows are all that tells a load's rerun.
    if (lost == null
        && (rerun || (!plan.named() && job.parts() == 1 && !takesAnotherCommandsName))) {
      replay |= twin != null;
      return true;
    } else if (overwrite) {
      return true;
    }
    throw rerun
        ? refusal(lost, "holds other rows than this run's input, from an earlier run", present)
        : clash != null
            ? refusal(clash, "belongs to " + job, present)
            : refusal(twin, "has the same rows as this run's input, from " + job, present);
  }

  /** Of the files that would be removed and not written again, unless a killed run changed them. */
  private void checkUnedited(Manifest manifest, List<String> present) throws IOException {
    Set<String> removed = new TreeSet<>(present);
    removed.removeAll(names);
    claims.forEach(claim -> claim.names().forEach(removed::remove));
    for (String name : removed) {
      Location.Status status = folder.resolve(name).status();
      long bytes = Objects.requireNonNull(manifest.files().get(name)).bytes();
      if (status != null && status.sizeBytes() != bytes) {
        throw refusal(name, "was changed after an earlier run wrote it", present);
      }
    }
  }

  private static boolean hasRows(Manifest.Entry entry) {
    return entry.content() != null && entry.content().rows() > 0;
  }

  private Set<Plan.Fingerprint> twinsOf(Manifest.Entry entry) {
    return entry.input().map(matches::get).orElse(Set.of());
  }

  /** A file whose rows this run would not write again. With no fingerprint, its name must do. */
  private @Nullable String firstLost(Manifest manifest, List<String> present, boolean rerun) {
    Set<Plan.Fingerprint> taken = new HashSet<>();
    for (String name : present) {
      Manifest.Entry entry = Objects.requireNonNull(manifest.files().get(name));
      boolean kept =
          entry.input().isEmpty()
              ? rerun && names.contains(name)
              : twinsOf(entry).stream().anyMatch(taken::add);
      if (!kept) {
        return name;
      }
    }
    return null;
  }

  private PermacodeException refusal(@Nullable String name, String reason, List<String> present) {
    return PermacodeException.invalid(
        "%s %s. Choose another --out, or remove all that it wrote (%,d %s), as --overwrite does."
            .formatted(
                folder.resolve(Objects.requireNonNull(name)),
                reason,
                present.size(),
                present.size() == 1 ? "file" : "files"));
  }
}
