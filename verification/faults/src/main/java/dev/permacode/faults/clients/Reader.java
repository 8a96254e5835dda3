package dev.permacode.faults.clients;

import dev.permacode.client.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Reads the latest version, old versions, and versions that it pinned long ago. */
public final class Reader {
  private static final int PINS_KEPT = 8;

  private record Pin(Subject subject, Snapshot snapshot) {}

  private final Library library;
  private final RandomGenerator random;
  private final List<Pin> kept = new ArrayList<>();

  public Reader(Library library, RandomGenerator random) {
    this.library = library;
    this.random = random;
  }

  void step(Subject subject) {
    int draw = random.nextInt(400);
    if (draw == 0) {
      library.listVersions(subject);
    } else if (draw < 140 && !kept.isEmpty()) {
      Pin pin = kept.get(random.nextInt(kept.size()));
      read(pin.subject(), pin.snapshot());
    } else {
      Optional<Snapshot> pinned =
          draw < 320
              ? library.latest(subject)
              : library.at(subject, random.nextLong(subject.newestSeen() + 1));
      pinned.ifPresent(snapshot -> keepAndRead(new Pin(subject, snapshot)));
    }
  }

  private void keepAndRead(Pin pin) {
    if (kept.size() < PINS_KEPT) {
      kept.add(pin);
    } else if (random.nextInt(20) == 0) {
      kept.set(random.nextInt(PINS_KEPT), pin);
    }
    read(pin.subject(), pin.snapshot());
  }

  /** Encodes and decodes. Returns whether both answered. */
  public boolean read(Subject subject, Snapshot snapshot) {
    List<Long> codes = codesToAsk(snapshot.firstCode(), snapshot.size(), random);
    return library.encode(subject, snapshot, subject.traffic.question(random))
        && library.decode(subject, snapshot, codes)
        && decodeUnretired(subject, snapshot, codes);
  }

  /** One retired code has the whole question refused, which would leave the rest unchecked. */
  private boolean decodeUnretired(Subject subject, Snapshot snapshot, List<Long> codes) {
    List<Long> rest =
        codes.stream().filter(code -> snapshot.holds(code) || code > snapshot.size()).toList();
    return rest.equals(codes) || library.decode(subject, snapshot, rest);
  }

  /** Most of all near the version's end, and now and then just past it. */
  static List<Long> codesToAsk(long firstCode, long size, RandomGenerator random) {
    long count = size - firstCode + 1;
    List<Long> codes = new ArrayList<>();
    for (int row = 0; row < 20 && count > 0; row++) {
      codes.add(size - random.nextLong(row % 2 == 0 ? count : Math.min(count, 50)));
    }
    if (count == 0 || random.nextInt(30) == 0) {
      codes.add(size + 1);
    }
    return codes;
  }
}
