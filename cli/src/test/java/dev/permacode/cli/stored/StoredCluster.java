package dev.permacode.cli.stored;

import dev.permacode.core.env.Disk;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.protocol.Version;
import dev.permacode.records.Frame;
import dev.permacode.records.IndexDirectory;
import dev.permacode.testkit.Cli;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** A stopped cluster, its outputs and its answers, as one format wrote them. It never changes. */
record StoredCluster(Path folder) {
  static final Path ALL = Cli.CHECKOUT.resolve("cli/src/test/stored");
  static final int NODES = 3;

  /** Above the ports that Linux, {@code cluster start} and the other tests pick. */
  static final int FIRST_PORT = 64_210;

  /** From format 4 on, each is a load of its own, so that the catalog seals their records. */
  static final List<String> TICKS = IntStream.range(0, 600).mapToObj(i -> "tick" + i).toList();

  /** What a dictionary must answer. Its values are in the order of their codes. */
  record Answers(
      String name,
      String identity,
      int hashBits,
      long firstCode,
      List<Version> versions,
      List<String> values) {
    List<String> valuesAt(Version version) {
      return values.subList(0, (int) (version.size() - firstCode + 1));
    }

    List<String> addedBy(Version version) {
      List<String> known = valuesAt(version);
      return known.subList(known.size() - (int) version.added(), known.size());
    }
  }

  static StoredCluster ofFormat(String format) {
    return new StoredCluster(ALL.resolve("format-" + format));
  }

  static List<StoredCluster> all() throws IOException {
    try (Stream<Path> folders = Files.list(ALL)) {
      return folders.filter(Files::isDirectory).sorted().map(StoredCluster::new).toList();
    }
  }

  int format() {
    return Integer.parseInt(toString().split("-", -1)[1]);
  }

  Path cluster() {
    return folder.resolve("cluster");
  }

  Path outputs() {
    return folder.resolve("outputs");
  }

  List<Answers> answers() {
    return List.of(JsonMapper.shared().readValue(folder.resolve("answers.json"), Answers[].class));
  }

  void keep(List<Answers> answers) {
    JsonMapper.shared().writeValue(folder.resolve("answers.json"), answers);
  }

  static List<Path> filesNamed(Path folder, String namePattern) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths
          .filter(Files::isRegularFile)
          .filter(file -> file.getFileName().toString().matches(namePattern))
          .sorted()
          .toList();
    }
  }

  /** The index files that name the slices of a dictionary's old levels. */
  static List<Path> oldLevels(Path cluster, String identity) throws IOException {
    List<Path> levels = new ArrayList<>();
    for (Path index : filesNamed(cluster, identity + ".*\\.index")) {
      String name = index.getFileName().toString();
      try (Disk.File file = new LocalDisk(index.getParent()).open(name)) {
        if (Frame.read(IndexDirectory.class, file, name).level().isPresent()) {
          levels.add(index);
        }
      }
    }
    return levels;
  }

  static void copy(Path from, Path to, String namePattern) throws IOException {
    for (Path file : filesNamed(from, namePattern)) {
      Path target = to.resolve(from.relativize(file));
      Files.createDirectories(target.getParent());
      Files.copy(file, target);
    }
  }

  @Override
  public String toString() {
    return folder.getFileName().toString();
  }
}
