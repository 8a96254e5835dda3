package dev.permacode.consensus;

import dev.permacode.core.Bytes;
import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.wire.FormatLevel;
import java.io.DataInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * Converts the catalog's folder as the first release kept it: a file {@code voters}, and the files
 * of Apache Ratis under {@code raft/}. The commands and the snapshot's content stay as they are.
 * Every later folder is only relabelled, so that the release that wrote it refuses it.
 */
public final class FirstFormat {
  private static final System.Logger LOG = System.getLogger(FirstFormat.class.getName());

  /** "PCVOTER1". The last character is the folder's format. */
  private static final long LABEL = 0x5043_564f_5445_5231L;

  private static final long TODAYS_LABEL = LABEL + FormatLevel.OLDEST - 1;

  private static final Pattern SNAPSHOT = Pattern.compile("snapshot\\.([0-9]{1,18})_([0-9]{1,18})");
  private static final String VOTERS = "voters";

  private final Path root;
  private final Path group;
  private final Scheduler scheduler;
  private final LocalDisk disk;
  private final Folder folder;

  private FirstFormat(Path root, Scheduler scheduler) {
    this.root = root;
    this.group = root.resolve("raft/00000000-0000-0000-0000-000000000001");
    this.scheduler = scheduler;
    this.disk = new LocalDisk(root);
    this.folder = new Folder(scheduler, disk);
  }

  /** Does nothing to a folder of today's format. If it is cut short, the next call starts again. */
  public static void convert(Path folder, Setup setup, Scheduler scheduler) {
    FirstFormat conversion = new FirstFormat(folder, scheduler);
    conversion.disk.run(() -> conversion.run(setup));
  }

  /** Whether this release, or a later one, has started on the folder. */
  public static boolean isConverted(Path folder, Scheduler scheduler) throws IOException {
    return new FirstFormat(folder, scheduler).label() >= TODAYS_LABEL;
  }

  /** 0 if there is none, or it is damaged. */
  private long label() throws IOException {
    Path voters = root.resolve(VOTERS);
    long label = Files.exists(voters) ? labelIfIntact(voters).orElse(0) : 0;
    return label >>> Byte.SIZE == LABEL >>> Byte.SIZE ? label : 0;
  }

  private void run(Setup setup) throws IOException {
    long label = label();
    boolean hasOldLog = Files.exists(root.resolve("raft"));
    if (label > TODAYS_LABEL) {
      throw PermacodeException.tooNew(
          "The catalog in " + root, label - LABEL + 1, FormatLevel.OLDEST);
    } else if (label > LABEL) {
      if (label < TODAYS_LABEL) {
        markConverted();
      }
      delete(root.resolve("raft"));
    } else if (label == LABEL || hasOldLog) {
      if (hasOldLog && !writeLog(label == LABEL ? readVoters() : alone(setup))) {
        String aside = Folder.SET_ASIDE + HexFormat.of().toHexDigits(scheduler.randomLong());
        LOG.log(Level.WARNING, "The catalog is damaged. Its files are in " + root.resolve(aside));
        disk.rename("raft", aside);
      }
      markConverted();
      delete(root.resolve("raft"));
    } else {
      try {
        markConverted();
      } catch (PermacodeException nextStart) {
        LOG.log(Level.DEBUG, nextStart.getMessage());
      }
    }
  }

  /** Who sat where, and which of them this folder was. */
  private record Seats(Roster roster, Owner owner) {}

  private Optional<Seats> readVoters() throws IOException {
    try (DataInputStream in = new DataInputStream(Files.newInputStream(root.resolve(VOTERS)))) {
      in.skipNBytes(Long.BYTES);
      Address self = new Address(in.readUTF(), in.readInt());
      long cluster = in.readLong();
      List<Peer> voters = new ArrayList<>();
      List<Address> seeds = new ArrayList<>();
      long own = scheduler.randomLong() | 1;
      for (int seat = 0, seats = in.readUnsignedByte(); seat < seats; seat++) {
        int generation = in.readInt();
        in.skipNBytes(Integer.BYTES);
        Address address = new Address(in.readUTF(), in.readInt());
        voters.add(new Peer(Digests.fold(cluster, seat, generation) | 1, address));
        own = address.equals(self) ? voters.getLast().id() : own;
        if (generation == 0) {
          seeds.add(address);
        }
      }
      return Optional.of(
          new Seats(Roster.of(cluster, voters), new Owner(own, cluster, self, seeds)));
    }
  }

  /** A voter that was alone needs no file to say who the others are. */
  private Optional<Seats> alone(Setup setup) {
    long id = scheduler.randomLong() | 1;
    Roster roster = Roster.of(id, List.of(new Peer(id, setup.self())));
    return Optional.of(new Seats(roster, new Owner(id, id, setup.self(), setup.seeds())))
        .filter(_ -> setup.seeds().equals(List.of(setup.self())));
  }

  /** Returns whether the old files were whole. Ratis counts entries from 0, and this log from 1. */
  private boolean writeLog(Optional<Seats> known) throws IOException {
    Optional<Snapshot> snapshot = known.isEmpty() ? Optional.empty() : copySnapshot(known.get());
    if (known.isEmpty() || snapshot.isEmpty()) {
      return false;
    }
    Seats seats = known.get();
    Log log = new Log(seats.owner(), snapshot.get());
    boolean whole = RatisSegments.readInto(log, list(group.resolve("current")), seats.roster());
    if (!whole) {
      Owner was = seats.owner();
      log.setOwner(
          new Owner(scheduler.randomLong() | 1, was.cluster(), was.address(), was.seeds()));
    }
    // The gate makes up for a later term, and for the vote.
    log.setTerm(log.last().term(), 0);
    if (!log.isEmpty()) {
      folder.save(log.takeUnsaved(), log::snapshot);
      folder.close();
    }
    return whole;
  }

  /** Empty if it is damaged. */
  private Optional<Snapshot> copySnapshot(Seats seats) throws IOException {
    Path newest = null;
    Position at = Position.NONE;
    for (Path file : list(group.resolve("sm"))) {
      Matcher name = SNAPSHOT.matcher(String.valueOf(file.getFileName()));
      if (name.matches() && Long.parseLong(name.group(2)) >= at.index()) {
        newest = file;
        at = new Position(Long.parseLong(name.group(1)), Long.parseLong(name.group(2)) + 1);
      }
    }
    if (newest == null) {
      return Optional.of(Snapshot.NONE);
    } else if (!labelIfIntact(newest)
        .equals(OptionalLong.of(Long.rotateLeft(at.term(), 40) ^ (at.index() - 1)))) {
      return Optional.empty();
    }
    try (InputStream in = openChecked(newest);
        SnapshotFiles.Draft draft = folder.snapshots.newDraft()) {
      in.skipNBytes(Long.BYTES);
      in.transferTo(draft);
      return Optional.of(draft.finish(at, seats.roster()));
    }
  }

  /** Such a file is an 8-byte label, its content, and a CRC32C of both, which this leaves out. */
  private InputStream openChecked(Path file) {
    Disk.File open =
        new LocalDisk(file.resolveSibling(".")).open(String.valueOf(file.getFileName()));
    return new FilterInputStream(new FileStream(open, Math.max(0, open.size() - Integer.BYTES))) {
      @Override
      public void close() {
        open.close();
      }
    };
  }

  private OptionalLong labelIfIntact(Path file) throws IOException {
    if (Files.size(file) < Long.BYTES + Integer.BYTES) {
      return OptionalLong.empty();
    }
    CRC32C checksum = new CRC32C();
    try (DataInputStream in =
            new DataInputStream(new CheckedInputStream(openChecked(file), checksum));
        DataInputStream trailer = new DataInputStream(Files.newInputStream(file))) {
      long label = in.readLong();
      trailer.skipNBytes(Long.BYTES + in.transferTo(OutputStream.nullOutputStream()));
      return trailer.readInt() == (int) checksum.getValue()
          ? OptionalLong.of(label)
          : OptionalLong.empty();
    }
  }

  /** From here on earlier releases refuse the folder, and do not take it for an empty one. */
  private void markConverted() {
    ByteBuffer mark = ByteBuffer.allocate(Long.BYTES + Integer.BYTES).putLong(TODAYS_LABEL);
    mark.putInt(Bytes.checksum(mark.array(), 0, Long.BYTES));
    disk.delete("partial");
    try (Disk.File file = disk.create("partial")) {
      file.write(0, mark.array(), 0, mark.capacity());
      file.sync();
    }
    disk.rename("partial", VOTERS);
    disk.syncDirectory();
  }

  private static List<Path> list(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList();
    }
  }

  private static void delete(Path path) throws IOException {
    for (Path inside : list(path)) {
      delete(inside);
    }
    Files.deleteIfExists(path);
  }
}
