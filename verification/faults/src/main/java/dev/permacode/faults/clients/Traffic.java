package dev.permacode.faults.clients;

import dev.permacode.faults.check.Event.Input;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One dictionary's strings. All writers draw from the same endless sequence: from a window that is
 * just ahead of what is committed, so that they race for it, and from the past, with a skew.
 */
final class Traffic {
  private static final int CONTESTED = 60;

  private static final List<UnaryOperator<String>> SPELLINGS =
      List.of(id -> id, id -> id.toUpperCase(Locale.ROOT), id -> id.replace("-", ""));

  private final String name;
  private final boolean uuids;
  private final AtomicLong frontier = new AtomicLong(1);
  private final AtomicLong loads = new AtomicLong();

  /** With {@code uuids} it has nothing else, and each input has one of several spellings. */
  Traffic(String name, boolean uuids) {
    this.name = name;
    this.uuids = uuids;
  }

  String newLoadId() {
    return name + "-" + loads.incrementAndGet();
  }

  /** A tenth of the rows are this input's alone, so that any trace of it can be told. */
  Input input(String loadId, int part, int parts, int rows, RandomGenerator random) {
    String own = "%s/%d/%x/".formatted(loadId, part, random.nextInt());
    long start = frontier.getAndAdd(rows / 8);
    List<@Nullable String> values = new ArrayList<>();
    for (int row = 0; row < rows; row++) {
      values.add(row % 10 == 0 ? own + row : shared(start, rows, random));
    }
    if (uuids) {
      UnaryOperator<String> spelling = SPELLINGS.get(random.nextInt(SPELLINGS.size()));
      values.replaceAll(value -> value == null ? null : spelling.apply(uuidOf(value)));
    }
    return new Input(loadId, part, parts, values);
  }

  /** Old strings, ones being loaded now, and some that no load has yet. */
  List<@Nullable String> question(RandomGenerator random) {
    long start = Math.max(1, frontier.get() - CONTESTED);
    List<@Nullable String> values = new ArrayList<>();
    for (int rows = random.nextInt(1, 60); rows > 0; rows--) {
      values.add(shared(start, CONTESTED, random));
    }
    return values;
  }

  private @Nullable String shared(long start, int rows, RandomGenerator random) {
    int draw = random.nextInt(100);
    if (draw == 0) {
      return null;
    }
    return spell(
        draw < 55
            ? start + random.nextInt(CONTESTED + rows / 2)
            : (long) Math.pow((double) start, random.nextDouble()));
  }

  /** Nothing here needs quoting in a CSV or text file. */
  private String spell(long number) {
    String uuid = uuidOf(name + number);
    if (number % 997 == 0) {
      return uuid.repeat(60);
    }
    return switch ((int) (number % 8)) {
      case 0 -> Long.toString(number);
      case 1 -> "0" + (number - 1);
      case 2 -> "https://example.com/a/long/shared/prefix/" + number;
      case 3 -> "naïve-用户-" + number;
      default -> uuid;
    };
  }

  private static String uuidOf(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).toString();
  }
}
