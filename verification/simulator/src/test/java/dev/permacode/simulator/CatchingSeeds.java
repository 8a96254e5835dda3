package dev.permacode.simulator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;

/**
 * The seed that last caught each plant. A change to the product makes every seed another run, so it
 * is only the one to try first. {@code bin/test --record} renews the file.
 */
final class CatchingSeeds {
  private static final String FILE = "catching-seeds.tsv";

  private final Map<String, Integer> recorded;
  private final Map<String, Integer> found = new ConcurrentSkipListMap<>();

  CatchingSeeds() {
    try {
      recorded =
          Files.readAllLines(Path.of("src/test", FILE)).stream()
              .map(line -> line.split("\t", 2))
              .collect(Collectors.toMap(row -> row[1], row -> Integer.valueOf(row[0])));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  OptionalInt last(Plant plant) {
    Integer seed = recorded.get(plant.name());
    return seed == null ? OptionalInt.empty() : OptionalInt.of(seed);
  }

  void note(Plant plant, int seed) {
    found.put(plant.name(), seed);
  }

  void saveInTarget() throws IOException {
    Files.write(
        Path.of("target", FILE),
        found.entrySet().stream().map(it -> it.getValue() + "\t" + it.getKey()).toList());
  }
}
