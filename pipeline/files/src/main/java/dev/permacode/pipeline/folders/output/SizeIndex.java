package dev.permacode.pipeline.folders.output;

import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.folders.manifest.ManifestName;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Tells by one listing which of a shared folder's manifests may have an input of some size, so that
 * an hour need not open a year of them. A manifest that is not in it may have any.
 */
record SizeIndex(OutputFolder folder) {
  private static final int DIGITS = 7;
  private static final int IN_A_NAME = 28;
  private static final Pattern NAME =
      Pattern.compile("_(\\p{XDigit}{32})_((?:\\p{XDigit}{7})*)(_end)?");

  /** It comes before the manifest. */
  void add(ManifestName manifest, Set<Long> sizes, LogWriter writer) throws IOException {
    List<String> names =
        sizes.stream()
            .map(SizeIndex::digitsOf)
            .sorted()
            .gather(Gatherers.windowFixed(IN_A_NAME))
            .map(some -> "_" + keyOf(manifest) + "_" + String.join("", some))
            .collect(Collectors.toCollection(ArrayList::new));
    String last = names.isEmpty() ? "_" + keyOf(manifest) + "_" : names.removeLast();
    folder.sizes().makeLikeParent(Audience.EVERYONE);
    writer.forEach(names, this::create);
    create(last + "_end");
    writer.flush(folder.sizes(), Location::flush);
  }

  private void create(String name) throws IOException {
    var _ = folder.sizes().resolve(name).create(Audience.EVERYONE, new byte[0]);
  }

  List<ManifestName> mayHaveAny(List<ManifestName> manifests, Set<Long> sizes) throws IOException {
    Set<String> wanted = sizes.stream().map(SizeIndex::digitsOf).collect(Collectors.toSet());
    Set<String> ruledOut = new HashSet<>();
    Set<String> matching = new HashSet<>();
    for (String name : manifests.isEmpty() ? Set.<String>of() : folder.sizes().names()) {
      Matcher fields = NAME.matcher(name);
      if (fields.matches()) {
        String digits = fields.group(2);
        for (int at = 0; at < digits.length(); at += DIGITS) {
          if (wanted.contains(digits.substring(at, at + DIGITS))) {
            matching.add(fields.group(1));
          }
        }
        if (fields.group(3) != null) {
          ruledOut.add(fields.group(1));
        }
      }
    }
    ruledOut.removeAll(matching);
    return manifests.stream().filter(name -> !ruledOut.contains(keyOf(name))).toList();
  }

  private static String keyOf(ManifestName name) {
    return Job.digestOf(name.idDigest(), name.revision(), name.part().index());
  }

  private static String digitsOf(long size) {
    return HexFormat.of().toHexDigits(size, DIGITS);
  }
}
