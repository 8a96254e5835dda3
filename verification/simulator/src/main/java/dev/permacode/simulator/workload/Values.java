package dev.permacode.simulator.workload;

import dev.permacode.simulator.world.Chance;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Rows of many shapes, drawn so that loads close in time share strings that are new. */
final class Values {
  private final Chance chance;
  private final List<String> drawn = new ArrayList<>(List.of(""));

  Values(Chance chance) {
    this.chance = chance;
  }

  List<@Nullable String> rows() {
    if (chance.oneIn(400)) {
      return megabytes();
    }
    int count = (int) chance.anyScale(1, chance.oneIn(30) ? 2_000 : 120) - 1;
    int newPercent = chance.pickOf(0, 30, 60, 100);
    List<@Nullable String> rows = new ArrayList<>();
    while (rows.size() < count) {
      rows.add(chance.oneIn(30) ? null : chance.percent(newPercent) ? fresh() : recent());
    }
    return rows;
  }

  /** Enough to fill several blocks, extents and messages. */
  private List<@Nullable String> megabytes() {
    List<@Nullable String> rows = new ArrayList<>();
    for (int left = chance.between(30, 90); left > 0; left--) {
      byte[] noise = new byte[chance.between(30_000, 49_000)];
      new SplittableRandom(chance.anyLong()).nextBytes(noise);
      rows.add(Base64.getEncoder().encodeToString(noise));
    }
    return rows;
  }

  /** Any string that some writer was given, committed or not. The newest are likeliest. */
  String recent() {
    return drawn.get(drawn.size() - (int) chance.anyScale(1, drawn.size() + 1L));
  }

  private String fresh() {
    drawn.add(
        switch (chance.below(chance.oneIn(20) ? 6 : 5)) {
          case 0, 1 -> new UUID(chance.anyLong(), chance.anyLong()).toString();
          case 2 -> Integer.toString(chance.below(100_000));
          case 3 -> "user" + chance.below(10_000) + "@example.com";
          case 4 -> "é\u0000字" + chance.below(1_000);
          default -> "long/".repeat(chance.between(20, 400)) + chance.below(1_000);
        });
    return drawn.getLast();
  }
}
