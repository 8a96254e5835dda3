package dev.permacode.client.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Permits;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Head;
import java.lang.System.Logger.Level;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One dictionary's file in the state folder. It has a line for each address, and for each cluster
 * as if that were one: the newest version seen there, as its number, size, digest and era, then the
 * second at which it was seen, and the address. Many programs share the folder without locks, so
 * the file is only ever replaced whole. A writer makes its draft, deletes the others' drafts, and
 * only then reads the file: if its own is still there to be renamed, nobody has replaced the file
 * in between.
 */
final class StateFile {
  private static final Duration KEPT_FOR = Duration.ofDays(400);
  private static final int MAX_BYTES = 1 << 20;
  private static final int MOST_TRIES = 100;
  private static final String SUFFIX = ".seen";

  /** Every dictionary's file, and the drafts of programs that were killed. */
  private static final Pattern OURS = Pattern.compile("[0-9a-f]{16}\\.seen(\\.[0-9a-f]+)?");

  record Sighting(Head head, Instant at) {}

  private final Scheduler scheduler;
  private final Disk folder;
  private final String dictionary;
  private final Permits writing;

  StateFile(Scheduler scheduler, Disk folder, String dictionary) {
    this.scheduler = scheduler;
    this.folder = folder;
    this.dictionary = dictionary;
    this.writing = new Permits(scheduler, 1);
  }

  static Stream<String> dictionariesSeenAt(Scheduler scheduler, Disk folder, String place) {
    return names(folder).stream()
        .filter(name -> OURS.matcher(name).matches() && name.endsWith(SUFFIX))
        .map(name -> name.substring(0, name.length() - SUFFIX.length()))
        .filter(
            dictionary -> new StateFile(scheduler, folder, dictionary).read().containsKey(place));
  }

  /** By address. What can't be read counts as never seen. */
  Map<String, Sighting> read() {
    return text(dictionary + SUFFIX).map(this::parse).orElseGet(this::readFormat2);
  }

  /** The first time for a dictionary, it also clears the folder of what has lapsed. */
  void update(UnaryOperator<Map<String, Sighting>> change) {
    try {
      writing.run(() -> updateInTurn(change));
    } catch (PermacodeException e) {
      // The codes are right all the same, and their marks still tell histories apart.
      System.getLogger(StateFile.class.getName())
          .log(Level.WARNING, "The newest version was not remembered. {0}", e.getMessage());
    }
  }

  private void updateInTurn(UnaryOperator<Map<String, Sighting>> change) {
    for (int tries = 1; tries <= MOST_TRIES; tries++) {
      Optional<Map<String, Sighting>> stored = text(dictionary + SUFFIX).map(this::parse);
      if (stored.isPresent() && stored.get().equals(change.apply(stored.get()))) {
        return;
      } else if (replace(change)) {
        if (stored.isEmpty()) {
          folder.list().stream().filter(this::isNeedless).forEach(folder::delete);
        }
        return;
      }
      scheduler.sleep(Duration.ofMillis(Math.floorMod(scheduler.randomLong(), 2 * tries)));
    }
    throw PermacodeException.unavailable("Other programs keep replacing its file.");
  }

  /** Returns false if another writer came between. */
  private boolean replace(UnaryOperator<Map<String, Sighting>> change) {
    String drafts = dictionary + SUFFIX + ".";
    String draft = drafts + Long.toHexString(scheduler.randomLong());
    Disk.File file = folder.create(draft);
    try (file) {
      folder.list().stream()
          .filter(name -> name.startsWith(drafts) && !name.equals(draft))
          .forEach(folder::delete);
      byte[] bytes = format(change.apply(read()));
      file.write(0, bytes, 0, bytes.length);
      folder.rename(draft, dictionary + SUFFIX);
      return true;
    } catch (PermacodeException e) {
      if (!folder.list().contains(draft)) {
        return false;
      }
      folder.delete(draft);
      throw e;
    }
  }

  private boolean isNeedless(String name) {
    return name.startsWith(dictionary + "@")
        || (OURS.matcher(name).matches()
            && text(name).filter(text -> !text.isEmpty() && parse(text).isEmpty()).isPresent());
  }

  /** Format 2 had a file DICTIONARY@ADDRESS for each address, with no time. */
  private Map<String, Sighting> readFormat2() {
    StringBuilder lines = new StringBuilder();
    for (String name : names(folder)) {
      if (name.startsWith(dictionary + "@")) {
        String rest = " " + scheduler.now().getEpochSecond() + " " + name.split("@", 2)[1] + "\n";
        text(name).ifPresent(head -> lines.append(head.strip()).append(rest));
      }
    }
    return parse(lines.toString());
  }

  private static List<String> names(Disk folder) {
    try {
      return folder.list();
    } catch (PermacodeException nothingRemembered) {
      return List.of();
    }
  }

  private Optional<String> text(String name) {
    try (Disk.File file = folder.open(name)) {
      byte[] bytes = new byte[(int) Math.min(file.size(), MAX_BYTES)];
      file.read(0, bytes, 0, bytes.length);
      return Optional.of(new String(bytes, UTF_8));
    } catch (PermacodeException nothingRemembered) {
      return Optional.empty();
    }
  }

  private Map<String, Sighting> parse(String text) {
    Map<String, Sighting> sightings = new TreeMap<>();
    long oldest = scheduler.now().minus(KEPT_FOR).getEpochSecond();
    for (String line : text.lines().toList()) {
      String[] words = line.split(" ", 6);
      try {
        long[] numbers = new long[words.length - 1];
        Arrays.setAll(numbers, i -> Long.parseLong(words[i]));
        if (words.length == 6 && numbers[4] >= oldest) {
          Head head = new Head(numbers[0], numbers[1], numbers[2], numbers[3]);
          sightings.put(words[5], new Sighting(head, Instant.ofEpochSecond(numbers[4])));
        }
      } catch (NumberFormatException | DateTimeException damaged) {
        // The other lines still count.
      }
    }
    return sightings;
  }

  private static byte[] format(Map<String, Sighting> sightings) {
    StringBuilder lines = new StringBuilder();
    sightings.forEach(
        (address, seen) -> {
          Head head = seen.head();
          LongStream.of(
                  head.version(),
                  head.size(),
                  head.digest(),
                  head.era(),
                  seen.at().getEpochSecond())
              .forEach(number -> lines.append(number).append(' '));
          lines.append(address).append('\n');
        });
    return lines.toString().getBytes(UTF_8);
  }
}
