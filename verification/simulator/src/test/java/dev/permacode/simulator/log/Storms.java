package dev.permacode.simulator.log;

import dev.permacode.simulator.world.Violation;
import dev.permacode.simulator.world.World;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * {@code -Dstorm.seeds=N} runs more seeds, {@code -Dstorm.trace=SEED} prints that one's, and {@code
 * -Dstorm.count=true} counts the failures instead of stopping at one.
 */
final class Storms {
  private static final int TRACED = Integer.getInteger("storm.trace", 0);

  private Storms() {}

  /** Plays each seed, and counts how they end. Fails on the first that breaks a promise. */
  static Map<String, Long> play(int seeds, Function<World, String> storm) {
    Map<String, Long> endings =
        IntStream.rangeClosed(1, Integer.getInteger("storm.seeds", seeds))
            .parallel()
            .mapToObj(seed -> play(storm, seed))
            .collect(Collectors.groupingBy(it -> it, TreeMap::new, Collectors.counting()));
    System.out.println(endings);
    return endings;
  }

  private static String play(Function<World, String> storm, int seed) {
    try {
      return storm.apply(new World(seed, seed == TRACED ? System.out::println : null));
    } catch (Violation found) {
      if (Boolean.getBoolean("storm.count")) {
        return "fails " + String.valueOf(found.getMessage()).split(":", 2)[0];
      }
      throw new AssertionError("Seed " + seed + ": " + found.getMessage(), found);
    }
  }
}
