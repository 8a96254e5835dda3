package dev.permacode.simulator.workload;

import dev.permacode.core.Bytes;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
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
  private static final int STORED_PAGE_BYTES = PAGE_BYTES + Integer.BYTES;

  private final Workload workload;
  private final Cluster cluster;
  private final String value;
  private final int fingerprint;
  private final int bit;
  private boolean flipped;

  private FlippedBitDrill(Workload workload) {
    this.workload = workload;
    this.cluster = workload.cluster;
    this.value = "flipped-" + cluster.chance.anyLong();
    this.fingerprint = (int) ((cluster.ledger.hash(value) * cluster.settings.shards()) >>> 32);
    this.bit = cluster.chance.below(Integer.SIZE);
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
    if (when != Case.R4_BIT_FLIPS_IN_A_NEW_INDEX) {
      // Not otherwise: verify would find the bit before the load could.
      workload.checks.recovery().awaitWholeness();
    }
    if (when == Case.R4_BIT_FLIPS_IN_A_SEARCH) {
      flipOnceIn("read");
    } else if (when == Case.R4_WRONG_BIT_IN_EVERY_COPY_OF_AN_INDEX) {
      // As an earlier release could leave it.
      cluster.hosts().forEach(this::restartWithWrongIndex);
    }
    if (when != Case.R4_WRONG_BIT_IN_EVERY_COPY_OF_AN_INDEX
        && cluster.settings.replicas() >= 3
        && cluster.voters() >= 3
        && cluster.chance.oneIn(2)) {
      cluster.chance.pick(cluster.hosts()).losePower();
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
                if (!flipped && operation.equals(chosen) && length % STORED_PAGE_BYTES == 0) {
                  flip(bytes, offset, length);
                }
              });
    }
  }

  private void restartWithWrongIndex(Host host) {
    cluster.noteHarm(host);
    SortedMap<String, byte[]> files = new TreeMap<>(host.drive().currentImage().files());
    for (String pack : host.drive().packs()) {
      byte[] bytes = Objects.requireNonNull(files.get(pack)).clone();
      flip(bytes, 0, bytes.length);
      files.put(pack, bytes);
    }
    host.stopWith(new Drive.Image(files));
    host.startIfDown();
  }

  /** Changes the first entry that has the fingerprint, and its page's checksum to match. */
  private void flip(byte[] pages, int offset, int length) {
    for (int page = offset;
        page + STORED_PAGE_BYTES <= offset + length;
        page += STORED_PAGE_BYTES) {
      for (int at = page; at < page + PAGE_BYTES; at += Integer.BYTES) {
        if (Bytes.getInt(pages, at) == fingerprint) {
          int salted =
              Bytes.getInt(pages, page + PAGE_BYTES) ^ Bytes.checksum(pages, page, PAGE_BYTES);
          Bytes.setInt(pages, at, fingerprint ^ (1 << bit));
          Bytes.setInt(pages, page + PAGE_BYTES, salted ^ Bytes.checksum(pages, page, PAGE_BYTES));
          flipped = true;
          return;
        }
      }
    }
  }
}
