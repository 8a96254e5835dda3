package dev.permacode.pipeline.output;

import dev.permacode.pipeline.manifest.Claim;
import dev.permacode.pipeline.manifest.Manifest;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tells which of a run's inputs have the bytes of earlier ones. It reads those of their sizes. */
final class Likeness {
  private record Unread(String name, Plan.Fingerprint fingerprint, boolean whole) {}

  private record Kind(long bytes, boolean whole) {}

  private final List<String> names;
  private final Map<Kind, List<Unread>> unread = new HashMap<>();
  private final Map<String, Set<String>> namesByFingerprint = new HashMap<>();

  Likeness(Plan plan) {
    names = plan.names();
    for (Plan.File file : plan.files()) {
      Plan.Fingerprint fingerprint = plan.fingerprintOf(file);
      if (fingerprint != null) {
        long bytes = fingerprint.file().source().sizeBytes();
        for (boolean whole : List.of(false, true)) {
          unread
              .computeIfAbsent(new Kind(bytes, whole), _ -> new ArrayList<>())
              .add(new Unread(file.name(), fingerprint, whole));
        }
      }
    }
  }

  /** Lets {@link #namesOf} answer for these. */
  synchronized void compareWith(Collection<Manifest.Input> earlier)
      throws IOException, InterruptedException {
    List<Unread> wanted = new ArrayList<>();
    for (Manifest.Input input : earlier) {
      List<Unread> alike = unread.remove(new Kind(input.bytes(), input.whole()));
      wanted.addAll(alike == null ? List.of() : alike);
    }
    if (!wanted.isEmpty()) {
      List<String> texts = Parallel.map(wanted, each -> each.fingerprint.as(each.whole));
      for (int i = 0; i < wanted.size(); i++) {
        namesByFingerprint
            .computeIfAbsent(texts.get(i), _ -> new HashSet<>())
            .add(wanted.get(i).name);
      }
    }
  }

  /** Whether that run had read one of these files, and none here is new to it by bytes and name. */
  boolean repeats(Claim other) throws IOException, InterruptedException {
    compareWith(other.sources().values());
    Set<String> known = new HashSet<>();
    other.sources().values().forEach(source -> known.addAll(namesOf(source)));
    boolean shares = !known.isEmpty();
    known.addAll(other.names());
    return shares && known.containsAll(names);
  }

  /** Of the files that this run makes from the same bytes. */
  synchronized Set<String> namesOf(Manifest.Input earlier) {
    return namesByFingerprint.getOrDefault(earlier.fingerprint(), Set.of());
  }
}
