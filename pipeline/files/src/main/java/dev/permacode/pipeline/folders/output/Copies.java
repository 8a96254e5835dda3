package dev.permacode.pipeline.folders.output;

import static dev.permacode.pipeline.folders.output.OutputRequest.Option.APPEND;

import dev.permacode.formats.Source;
import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.pipeline.folders.manifest.ManifestName;
import dev.permacode.pipeline.folders.manifest.Revision;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;

/** Keeps a file that is delivered again, under another name, from doubling a folder's rows. */
record Copies(OutputRequest request, Destinations destinations, LogWriter writer) {
  void check(FolderChange change) throws IOException {
    Map<Long, List<String>> added = bySize(change.target, addedBy(change));
    if (added.isEmpty() || request.has(OutputRequest.Option.ALLOW_COPIES)) {
      return;
    }
    ConcurrentSkipListMap<String, String> originals = new ConcurrentSkipListMap<>();
    if (change.earlier != null) {
      originals.putAll(originalsIn(change.earlier, change.target, added));
    }
    writer.forEach(
        new SizeIndex(change.folder).mayHaveAny(ofEarlierRuns(change), added.keySet()),
        name -> originals.putAll(originalsIn(change.folder.read(name), change.target, added)));
    if (!originals.isEmpty()) {
      var first = originals.firstEntry();
      String message =
          "%s has the same rows as the input of %s, so they would be there twice."
                  .formatted(
                      sourceOf(change.target, first.getKey()).orElseThrow().name(),
                      change.folder.location().resolve(first.getValue()))
              + " Leave out %s, or if the rows are meant to be added, give --allow-copies."
                  .formatted(
                      FolderChange.describe(
                          originals.keySet().stream().map(Revision::nameBefore).toList()));
      throw originals.size() == destinations.fileCount()
          ? Refusal.withNoGap(message)
          : Refusal.of(message);
    }
  }

  /** Lets later ids find the inputs of the manifest that the change is about to publish. */
  void index(FolderChange change, ManifestName manifest) throws IOException {
    // An earlier run of the id may have appended, though this one does not.
    boolean isNeeded =
        change.earlier == null
            ? request.has(APPEND) && destinations.job().encodes()
            : !request.revision().id().isEmpty() && !addedBy(change).isEmpty();
    if (isNeeded) {
      Set<Long> sizes = bySize(change.target, change.target.files().keySet()).keySet();
      new SizeIndex(change.folder).add(manifest, sizes, writer);
    }
  }

  private Set<String> addedBy(FolderChange change) {
    Set<String> added = new TreeSet<>(change.target.files().keySet());
    if (change.earlier != null) {
      added.removeAll(change.earlier.files().keySet());
    }
    return destinations.job().encodes() ? added : Set.of();
  }

  private Map<Long, List<String>> bySize(Destinations.Folder target, Set<String> names) {
    Map<Long, List<String>> bySize = new HashMap<>();
    for (String name : names) {
      sourceOf(target, name)
          .ifPresent(
              it -> bySize.computeIfAbsent(it.sizeBytes(), _ -> new ArrayList<>()).add(name));
    }
    return bySize;
  }

  private Optional<Source> sourceOf(Destinations.Folder target, String name) {
    return destinations.sourceOf(Objects.requireNonNull(target.files().get(name)));
  }

  /** Other ids', and for a part's late file, the other parts' too. */
  private List<ManifestName> ofEarlierRuns(FolderChange change) throws IOException {
    boolean withParts = change.earlier != null && request.part().count() > 1;
    return change.takes && !withParts
        ? List.of()
        : change.names.inFolder().stream()
            .map(ManifestName::parse)
            .filter(Objects::nonNull)
            .filter(name -> withParts || !name.idDigest().equals(request.revision().idDigest()))
            .filter(name -> !change.replaced.containsKey(name))
            .toList();
  }

  /** The manifest's files, by the added ones that are made of the same rows. */
  private Map<String, String> originalsIn(
      Manifest other, Destinations.Folder target, Map<Long, List<String>> added) {
    Map<String, String> byFingerprint = new HashMap<>();
    Set<Long> sizes = new HashSet<>();
    other
        .files()
        .forEach(
            (name, entry) -> {
              Manifest.Content content = entry.content();
              if (content != null && content.rows() > 0 && content.input().isPresent()) {
                byFingerprint.put(content.input().get().fingerprint(), name);
                sizes.add(content.input().get().bytes());
              }
            });
    Map<String, String> originals = new HashMap<>();
    for (long size : sizes) {
      for (String name : added.getOrDefault(size, List.of())) {
        Manifest.Input input = Objects.requireNonNull(destinations.inputOf(target, name));
        String original = byFingerprint.get(input.fingerprint());
        if (original != null) {
          originals.put(name, original);
        }
      }
    }
    return originals;
  }
}
