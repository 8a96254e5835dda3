package dev.permacode.simulator.workload;

import dev.permacode.core.Bytes;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import dev.permacode.storage.index.IndexFile;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One bit of a string's entry in an index flips where no checksum sees it. The string is then
 * loaded again, perhaps with a holder down, and must keep its code (R4).
 */
public final class FlippedBitDrill {
  private static final int PAGE_BYTES = 512;
  private static final int BUCKETS_AT = 128;
  private static final int CHECKED_BYTES = PAGE_BYTES - Integer.BYTES;

  /** Runs of the simulator's size store at least so many of a fingerprint's bits as they are. */
  private static final int LEAST_LOW_BITS = 16;

  private static final Duration UNTIL_SAVED = Duration.ofSeconds(12);

  private final Workload workload;
  private final Cluster cluster;
  private final String value;
  private final int fingerprint;
  private final int bit;

  /** Whether to flip one of the bits that stand for the rest of a fingerprint. */
  private final boolean inBuckets;

  private boolean flipped;

  private FlippedBitDrill(Workload workload) {
    this.workload = workload;
    this.cluster = workload.cluster;
    this.value = "flipped-" + cluster.chance.anyLong();
    this.fingerprint = (int) ((cluster.ledger.hash(value) * cluster.settings.shards()) >>> 32);
    this.bit = cluster.chance.below(Byte.SIZE * PAGE_BYTES);
    this.inBuckets = cluster.chance.oneIn(3);
  }

  /** The cluster must be whole, and may be left with a node down. */
  public static void run(Workload workload) {
    // A shorter hash leaves fingerprints that are mostly zeros, and can't be told in a page.
    if (workload.cluster.settings.hashBits() == Long.SIZE) {
      new FlippedBitDrill(workload).run();
    }
  }

  private void run() {
    Case when =
        cluster.chance.pick(
            List.of(
                Case.R4_BIT_FLIPS_IN_A_NEW_INDEX,
                Case.R4_BIT_FLIPS_IN_A_SEARCH,
                Case.R4_WRONG_BIT_IN_EVERY_COPY_OF_AN_INDEX));
    cluster.world.log("FAULT", () -> when + " for '" + value + "'");
    workload.checks.codes().allowFalseMissesInOffersOf(value);
    if (when == Case.R4_BIT_FLIPS_IN_A_NEW_INDEX) {
      flipOnceIn("write");
    }
    load();
    if (!cluster.chance.oneIn(4)) {
      cluster.world.runFor(UNTIL_SAVED);
    }
    if (when != Case.R4_BIT_FLIPS_IN_A_NEW_INDEX) {
      // Not otherwise: verify would find the bit before the load could.
      workload.checks.recovery().awaitWholeness();
    }
    if (when == Case.R4_BIT_FLIPS_IN_A_SEARCH) {
      flipOnceIn("read");
    } else if (when == Case.R4_WRONG_BIT_IN_EVERY_COPY_OF_AN_INDEX) {
      cluster.hosts().forEach(this::restartWithWrongIndex);
    }
    if (when != Case.R4_WRONG_BIT_IN_EVERY_COPY_OF_AN_INDEX
        && cluster.settings.replicas() >= 3
        && cluster.voters() >= 3
        && cluster.chance.oneIn(2)) {
      cluster.chance.pick(cluster.hosts()).losePower();
      cluster.detourIfNoSeedRuns();
    }
    load();
    cluster.hosts().forEach(host -> host.drive().inMemory((_, _, _, _) -> {}));
    cluster.hosts().forEach(Host::startIfDown);
    cluster.coverage.reachIf(flipped, when);
  }

  private void load() {
    workload.newJob(() -> List.of(value)).start();
    workload.checks.recovery().await(workload::unfinished);
  }

  private void flipOnceIn(String chosen) {
    for (Host host : cluster.hosts()) {
      host.drive()
          .inMemory(
              (operation, bytes, offset, length) -> {
                if (!flipped && operation.equals(chosen)) {
                  flip(bytes, offset, length);
                }
              });
    }
  }

  private void restartWithWrongIndex(Host host) {
    cluster.noteHarm(host);
    SortedMap<String, byte[]> files = new TreeMap<>(host.drive().currentImage().files());
    for (String name : host.drive().names()) {
      if (name.endsWith(IndexFile.SUFFIX)) {
        byte[] bytes = Objects.requireNonNull(files.get(name)).clone();
        flip(bytes, 0, bytes.length);
        files.put(name, bytes);
      }
    }
    host.stopWith(new Drive.Image(files));
    host.startIfDown();
  }

  /** Changes the first entry that has the fingerprint, and its page's checksum to match. */
  private void flip(byte[] pages, int offset, int length) {
    for (int page = offset; page + PAGE_BYTES <= offset + length; page += PAGE_BYTES) {
      int entry = entryIn(Arrays.copyOfRange(pages, page, page + PAGE_BYTES + Long.BYTES));
      if (entry >= 0) {
        int salted =
            Bytes.getInt(pages, page + CHECKED_BYTES) ^ Bytes.checksum(pages, page, CHECKED_BYTES);
        int at =
            inBuckets ? BUCKETS_AT + bit % bucketBits(pages, page) : entry + bit % LEAST_LOW_BITS;
        pages[page + at / Byte.SIZE] ^= (byte) (1 << (at % Byte.SIZE));
        Bytes.setInt(
            pages, page + CHECKED_BYTES, salted ^ Bytes.checksum(pages, page, CHECKED_BYTES));
        flipped = true;
        return;
      }
    }
  }

  /** One for each bucket and each entry, and two more. */
  private static int bucketBits(byte[] pages, int page) {
    int counts = Bytes.getInt(pages, page + 12);
    return (counts >>> 16) + (counts & 0xFFFF) + 2;
  }

  /** Where the fingerprint's low bits start, if this is a page of a run that has it, or else -1. */
  private int entryIn(byte[] page) {
    long wanted = Integer.toUnsignedLong(fingerprint);
    long lowest = Integer.toUnsignedLong(Bytes.getInt(page, 0));
    long highest = Integer.toUnsignedLong(Bytes.getInt(page, 4));
    int count = Bytes.getInt(page, 12) & 0xFFFF;
    int lowsAt = BUCKETS_AT + bucketBits(page, 0);
    for (int width = LEAST_LOW_BITS;
        lowest <= wanted
            && wanted <= highest
            && width <= Integer.SIZE
            && lowsAt + count * width <= Byte.SIZE * CHECKED_BYTES;
        width++) {
      for (int at = lowsAt; at < lowsAt + count * width; at += width) {
        long stored = Bytes.getLong(page, at / Byte.SIZE) >>> (at % Byte.SIZE);
        if (Long.numberOfTrailingZeros(stored ^ wanted) >= width) {
          return at;
        }
      }
    }
    return -1;
  }
}
