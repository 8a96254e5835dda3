package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;

/** Looks for damage before a reader does. What it finds is marked, and so gets repaired. */
public final class Scrub {
  private Scrub() {}

  /** Checks that each file is still there and has its directory. Returns what was wrong. */
  public static List<String> files(Disk disk, Holdings holdings) {
    List<String> problems = new ArrayList<>();
    List<PackFile> files = holdings.files();
    Set<String> names = Set.copyOf(disk.list());
    for (PackFile file : files) {
      if (!(names.contains(file.name()) && hasDirectory(file)) && holdings.files().contains(file)) {
        file.slabs().forEach(slab -> slab.markDamaged("is lost"));
        problems.add("File " + file.name() + " is missing or has a damaged directory.");
      }
    }
    return problems;
  }

  /** For when there is no other copy: what was taken for damage may have been a passing error. */
  public static void reconsider(Disk disk, Holdings holdings) {
    Set<String> names = Set.copyOf(disk.list());
    holdings.slabsInUse().stream()
        .filter(slab -> slab.isDamaged() && names.contains(slab.file().name()))
        .forEach(Slab::reconsider);
  }

  private static boolean hasDirectory(PackFile file) {
    try {
      file.readDirectory();
      return true;
    } catch (PermacodeException e) {
      return e.kind() != PermacodeException.Kind.DAMAGED;
    }
  }

  /** Checks every page in use, reporting the bytes as it goes. Returns what was wrong. */
  public static List<String> pages(Holdings holdings, LongConsumer pace) {
    List<String> problems = new ArrayList<>();
    holdings.slabsInUse().forEach(slab -> slab(slab, pace).ifPresent(problems::add));
    return problems;
  }

  static Optional<String> slab(Slab slab, LongConsumer pace) {
    try {
      for (int extent = 0; extent < slab.header().extents(); extent++) {
        pace.accept(slab.readExtent(extent).length);
      }
      return Optional.empty();
    } catch (PermacodeException e) {
      return e.kind() == PermacodeException.Kind.DAMAGED
          ? Optional.of(e.getMessage())
          : Optional.empty();
    }
  }
}
