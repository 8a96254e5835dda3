package dev.permacode.faults.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Fails a node's disk calls, one site at a time. A site is a call and a kind of file. They are
 * found as the node meets them, so that none is left out. The other half is in failing_calls.c.
 */
public final class FailingCalls {
  private static final String FAILING = ".failing";
  private static final String DONE = ".done";

  /** How long the calls at a site fail. */
  public enum Span {
    ONCE,
    /** Until the cluster is mended. */
    LASTING;

    private String fileName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final Path orders;
  private final Set<String> tried = new TreeSet<>();

  FailingCalls(Path orders) {
    this.orders = orders;
  }

  /** The launcher builds the library, if there is a C compiler. */
  public static Optional<String> library() {
    return Optional.of(System.getProperty("faults.failingCalls", "")).filter(s -> !s.isEmpty());
  }

  Map<String, String> environment(Path folder) throws IOException {
    return Map.of(
        "LD_PRELOAD", library().orElseThrow(),
        "FAULTS_FOLDER", folder.toString(),
        "FAULTS_ORDERS", Files.createDirectories(orders).toString());
  }

  /** Fails the next call whose site fits the pattern, and is not among those to be spared. */
  public void failNext(Span span, String pattern, Set<String> spared) {
    try {
      end();
      tried.addAll(spared);
      for (String site : spared) {
        Files.createFile(orders.resolve(site + DONE));
      }
      Files.writeString(orders.resolve(span.fileName()), pattern);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The site that has failed since, if one has. */
  public Optional<String> failed() {
    return marks().stream()
        .map(mark -> mark.getFileName().toString())
        .filter(name -> name.endsWith(FAILING) || name.endsWith(DONE))
        .map(name -> name.substring(0, name.lastIndexOf('.')))
        .filter(site -> !tried.contains(site))
        .findFirst();
  }

  /** The orders go first, so that no site takes one while the marks are being removed. */
  void end() throws IOException {
    for (Span span : Span.values()) {
      Files.deleteIfExists(orders.resolve(span.fileName()));
    }
    for (Path mark : marks()) {
      Files.delete(mark);
    }
    tried.clear();
  }

  private List<Path> marks() {
    return Folders.walk(orders).stream().filter(path -> !path.equals(orders)).toList();
  }
}
