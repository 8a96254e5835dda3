package dev.permacode.faults.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** What can happen to a node's files. */
public final class Folders {
  private Folders() {}

  /** Parents first. A running node may delete a file under the walk, which then starts again. */
  public static List<Path> walk(Path folder) {
    while (Files.exists(folder)) {
      try (Stream<Path> paths = Files.walk(folder)) {
        return paths.sorted().toList();
      } catch (IOException | UncheckedIOException e) {
        if (!(e instanceof NoSuchFileException || e.getCause() instanceof NoSuchFileException)) {
          throw new IllegalStateException(e);
        }
      }
    }
    return List.of();
  }

  public static void delete(Path folder) throws IOException {
    for (Path path : walk(folder).reversed()) {
      Files.delete(path);
    }
  }

  /** Makes {@code to} a copy of {@code from}, whatever it held. */
  public static void copy(Path from, Path to) throws IOException {
    delete(to);
    for (Path path : walk(from)) {
      Files.copy(path, to.resolve(from.relativize(path)));
    }
  }

  /**
   * The same for a stopped node, as a snapshot of its device: nothing shows that the catalog is a
   * copy. A node never writes to the log that it starts on.
   */
  public static void snapshot(Path from, Path to) throws IOException {
    copy(from, to);
    for (Path file : files(from)) {
      if (file.endsWith("log")) {
        Path twin = to.resolve(from.relativize(file));
        Files.delete(twin);
        Files.createLink(twin, file);
      }
    }
  }

  public static List<Path> files(Path folder) {
    return walk(folder).stream().filter(Files::isRegularFile).toList();
  }

  /** Flips a bit in each of a few files, in place. */
  public static void flipBits(Path folder, RandomGenerator random) throws IOException {
    List<Path> files = files(folder);
    for (int left = random.nextInt(1, 6); left > 0 && !files.isEmpty(); left--) {
      Harm.ANY_BIT.befall(files.get(random.nextInt(files.size())), random);
    }
  }
}
