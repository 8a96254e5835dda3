package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.storage.cache.Priority;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Reads a pack file as a restart would: by its name, and from the disk. A mapping outlives its
 * file's name, and a cached page outlives the one on the disk, so neither can vouch for anything.
 */
final class PackCheck {
  private final Map<Slab, String> faults = new LinkedHashMap<>();

  private final Priority priority;

  private record Extent(Slab slab, int number) {
    long position() {
      return slab.extents()[number];
    }
  }

  private PackCheck(PackFile pack, List<Slab> slabs, LongConsumer pace) {
    this(pack, pack.name(), slabs, Priority.UPKEEP, pace);
  }

  /** Throws if nothing in the folder can be opened, which says nothing of what this file holds. */
  private PackCheck(
      PackFile pack, String name, List<Slab> slabs, Priority priority, LongConsumer pace) {
    this.priority = priority;
    if (slabs.isEmpty() || readIfItOpens(pack, name, slabs, pace)) {
      return;
    }
    boolean listed = pack.disk().list().contains(name);
    if (!readIfItOpens(pack, name, slabs, pace)) {
      blameAll(pack, listed ? "can't be opened" : "is lost");
    }
  }

  private boolean readIfItOpens(PackFile pack, String name, List<Slab> slabs, LongConsumer pace) {
    boolean opened = false;
    try (Disk.File stored = pack.disk().openUncached(name)) {
      opened = true;
      if (pack.hasDirectoryOf(stored)) {
        inFileOrder(slabs).forEach(extent -> read(stored, extent, pace));
      } else {
        blameAll(pack, "has a damaged directory");
      }
    } catch (PermacodeException e) {
      if (opened) {
        throw e;
      }
    }
    return opened;
  }

  /** Marks the slabs in use that are damaged, and says what it found. */
  static Optional<String> findDamage(PackHoldings holdings, PackFile pack, LongConsumer pace) {
    List<Slab> trusted = holdings.slabsInUse(pack).filter(slab -> !slab.isDamaged()).toList();
    return findDamage(holdings, pack, trusted, pace);
  }

  static Optional<String> findDamage(PackHoldings holdings, Chain chain) {
    return chain.links().stream()
        .map(Link::slab)
        .flatMap(slab -> findDamage(holdings, slab.file(), List.of(slab), _ -> {}).stream())
        .findFirst();
  }

  private static Optional<String> findDamage(
      PackHoldings holdings, PackFile pack, List<Slab> slabs, LongConsumer pace) {
    PackCheck check = new PackCheck(pack, slabs, pace);
    // A file that a merge has replaced meanwhile is gone for a good reason.
    return holdings.files().contains(pack) ? check.markFaults() : Optional.empty();
  }

  /** Marks those of a file's slabs that are damaged. */
  static void markDamaged(PackFile pack, List<Slab> slabs) {
    new PackCheck(pack, slabs, _ -> {}).markFaults();
  }

  static void readReplacements(PackHoldings holdings) {
    Map<PackFile, List<Link>> byFile = new LinkedHashMap<>();
    for (Link link : holdings.replacementsToRead()) {
      byFile.computeIfAbsent(link.slab().file(), _ -> new ArrayList<>()).add(link);
    }
    byFile.forEach(
        (pack, links) -> {
          markDamaged(pack, links.stream().map(Link::slab).toList());
          for (Link link : links) {
            if (!link.slab().isDamaged()) {
              SlabCheck.require(holdings.spec(), link);
              link.slab().setUnread(false);
            }
          }
        });
  }

  /** Throws unless a file that has yet to get its name reads back whole. */
  static void requireSound(PackFile pack, Priority priority, LongConsumer pace) {
    Optional<String> damage =
        new PackCheck(pack, pack.name() + StoredFile.UNFINISHED, pack.slabs(), priority, pace)
            .markFaults();
    if (damage.isPresent()) {
      throw changedByDisk(damage.get());
    }
  }

  static PermacodeException changedByDisk(String how) {
    return PermacodeException.damaged("The disk changed what was written. " + how);
  }

  static void reconsider(PackHoldings holdings) {
    for (PackFile pack : holdings.files()) {
      List<Slab> readable =
          new ArrayList<>(holdings.slabsInUse(pack).filter(Slab::mayRecover).toList());
      readable.removeAll(new PackCheck(pack, readable, _ -> {}).faults.keySet());
      if (!readable.isEmpty()) {
        pack.reopen();
        readable.forEach(Slab::recover);
      }
    }
  }

  private static List<Extent> inFileOrder(List<Slab> slabs) {
    return slabs.stream()
        .flatMap(
            slab -> IntStream.range(0, slab.header().extents()).mapToObj(n -> new Extent(slab, n)))
        .sorted(Comparator.comparingLong(Extent::position))
        .toList();
  }

  private void read(Disk.File stored, Extent extent, LongConsumer pace) {
    Slab slab = extent.slab();
    if (faults.containsKey(slab)) {
      return;
    }
    byte[] pages = new byte[slab.header().extentBytes(extent.number())];
    pace.accept(pages.length);
    try {
      slab.file()
          .cache()
          .inTurn(
              priority, pages.length, () -> stored.read(extent.position(), pages, 0, pages.length));
      if (!SlabPages.isSoundExtent(pages, slab.header().salt(), extent.number())) {
        faults.put(slab, "has a bad page");
      }
    } catch (PermacodeException e) {
      e.rethrowUnless(PermacodeException.Kind.DAMAGED);
      faults.put(slab, "can't be read");
    }
  }

  private void blameAll(PackFile pack, String fault) {
    pack.slabs().forEach(slab -> faults.put(slab, fault));
  }

  private Optional<String> markFaults() {
    List<String> found = new ArrayList<>();
    faults.forEach((slab, fault) -> found.add(slab.markDamaged(fault).getMessage()));
    String others = found.size() > 1 ? " " + found.size() + " of its shards are affected." : "";
    return found.stream().findFirst().map(first -> first + others);
  }
}
