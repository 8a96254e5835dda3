package dev.permacode.client.routing;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lineage;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * The newest version of a dictionary that this client, or an earlier one with its state folder, has
 * seen. A cluster whose every folder was restored can't tell that it lost versions, but this can.
 */
public final class SeenHistory {
  private final ClientContext context;
  private final AtomicReference<Head> newest;

  /** One for each address, since a copy of a cluster elsewhere may go its own way. */
  private final List<String> files;

  SeenHistory(ClientContext context, Head empty, String dictionary) {
    this.context = context;
    this.newest = new AtomicReference<>(empty);
    this.files =
        context.addresses().stream()
            .map(address -> dictionary + "@" + address.toString().replace('/', '_'))
            .toList();
  }

  /** The newest that this client itself has seen. */
  public Head newest() {
    return newest.get();
  }

  /** The versions that a load's history must account for. */
  public List<Head> heads() {
    return Stream.concat(
            Stream.of(newest.get()), files.stream().flatMap(file -> read(file).stream()))
        .filter(head -> head.version() > 0)
        .distinct()
        .toList();
  }

  /** A head from a lost history stays until an operator has given it up. */
  public Lineage note(Lineage lineage) {
    Head before = newest.getAndUpdate(old -> lineage.accountsFor(old) ? lineage.head() : old);
    if (!before.equals(lineage.head())) {
      for (String file : files) {
        if (read(file).map(old -> isReplacedBy(old, lineage)).orElse(true)) {
          context.state().ifPresent(disk -> write(disk, file, lineage.head()));
        }
      }
    }
    return lineage;
  }

  private static boolean isReplacedBy(Head old, Lineage lineage) {
    return lineage.accountsFor(old) && !old.equals(lineage.head());
  }

  private Optional<Head> read(String name) {
    return context.state().flatMap(disk -> read(disk, name));
  }

  private static Optional<Head> read(Disk disk, String name) {
    try (Disk.File file = disk.open(name)) {
      byte[] bytes = new byte[(int) Math.min(file.size(), 256)];
      file.read(0, bytes, 0, bytes.length);
      String[] words = new String(bytes, US_ASCII).strip().split(" ", -1);
      long[] numbers = Stream.of(words).mapToLong(Long::parseLong).toArray();
      return numbers.length < 4
          ? Optional.empty()
          : Optional.of(new Head(numbers[0], numbers[1], numbers[2], numbers[3]));
    } catch (PermacodeException | NumberFormatException nothingRemembered) {
      return Optional.empty();
    }
  }

  private void write(Disk disk, String name, Head head) {
    String draft = name + "." + Long.toHexString(context.scheduler().randomLong());
    byte[] line =
        (head.version() + " " + head.size() + " " + head.digest() + " " + head.era() + "\n")
            .getBytes(US_ASCII);
    try (Disk.File file = disk.create(draft)) {
      file.write(0, line, 0, line.length);
      disk.rename(draft, name);
    } catch (PermacodeException e) {
      // The codes are right all the same, and their marks still tell histories apart.
      System.getLogger(SeenHistory.class.getName())
          .log(Level.WARNING, "The newest version was not remembered. {0}", e.getMessage());
    }
  }
}
