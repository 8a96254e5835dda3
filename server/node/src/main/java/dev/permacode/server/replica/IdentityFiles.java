package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Permits;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.NodeIdentity;
import dev.permacode.storage.Holdings;
import dev.permacode.storage.RecordFile;
import dev.permacode.storage.StoredFile;
import dev.permacode.storage.cache.Cache;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Whose folder it is. Under a wrong id a node would have to copy all its replicas again, so the id
 * is kept twice: in a record, and in the name of an empty file, which has nothing to damage.
 */
final class IdentityFiles {
  private static final String RECORD = "identity";
  private static final Pattern TICKET = Pattern.compile("joining-([0-9a-f]{16})");
  private static final Pattern LABEL = Pattern.compile("member-([0-9]{1,9})-of-([0-9a-f]{16})");

  private static final Pattern OF_A_DICTIONARY = Pattern.compile("([0-9a-f]{16})-.*");

  final RecordFile<NodeIdentity> record;
  private final Scheduler scheduler;
  private final Disk disk;
  private final Permits labelling;

  IdentityFiles(Scheduler scheduler, Disk disk) {
    this.scheduler = scheduler;
    this.disk = disk;
    this.labelling = new Permits(scheduler, 1);
    this.record = new RecordFile<>(scheduler, disk, RECORD, NodeIdentity.class);
  }

  static boolean isNew(Disk disk) {
    return !disk.list().contains(RECORD) && labels(disk).isEmpty() && !hasStrings(disk);
  }

  private static boolean hasStrings(Disk disk) {
    return disk.list().stream().anyMatch(name -> name.endsWith(StoredFile.SUFFIX));
  }

  private static List<Matcher> labels(Disk disk) {
    return disk.list().stream().map(LABEL::matcher).filter(Matcher::matches).toList();
  }

  NodeIdentity read() {
    int unknown = hasStrings(disk) ? CatalogRequest.Join.FORGOTTEN_NODE : Envelope.ANY_NODE;
    return record
        .readOrFail()
        .or(this::readLabel)
        .orElse(new NodeIdentity(Envelope.ANY_CLUSTER, unknown, FormatLevel.OLDEST));
  }

  /**
   * Names a folder that has no id yet, so that its restart is not taken for a new machine. A full
   * disk does not keep the node from starting.
   */
  long ticket() {
    long fresh = scheduler.randomLong() | 1;
    try {
      for (Matcher kept : tickets()) {
        return Long.parseUnsignedLong(kept.group(1), 16);
      }
      disk.create("joining-%016x".formatted(fresh)).close();
      disk.syncDirectory();
    } catch (PermacodeException unwritable) {
      System.getLogger(IdentityFiles.class.getName())
          .log(System.Logger.Level.WARNING, unwritable.getMessage());
    }
    return fresh;
  }

  void deleteTicket() {
    tickets().forEach(it -> disk.delete(it.group()));
  }

  private List<Matcher> tickets() {
    return disk.list().stream().map(TICKET::matcher).filter(Matcher::matches).toList();
  }

  private Optional<NodeIdentity> readLabel() {
    List<Matcher> labels = labels(disk);
    if (labels.size() != 1) {
      return Optional.empty();
    }
    long cluster = Long.parseUnsignedLong(labels.getFirst().group(2), 16);
    int node = Integer.parseInt(labels.getFirst().group(1));
    return Optional.of(new NodeIdentity(cluster, node, FormatLevel.OLDEST));
  }

  /** Empty if the folder can't be listed. */
  Optional<Reply.Contents> contents() {
    try {
      return Optional.of(
          new Reply.Contents(
              disk.list().stream()
                  .map(OF_A_DICTIONARY::matcher)
                  .filter(Matcher::matches)
                  .map(it -> it.group(1))
                  .distinct()
                  .toList()));
    } catch (PermacodeException unreadable) {
      return Optional.empty();
    }
  }

  /** A folder that has lost its id takes one only if no other member's shards suit it better. */
  void requireFit(Topology topology, int id) {
    int[] matches = new int[topology.members().size()];
    for (Layout layout : topology.layouts()) {
      try (Holdings found =
          Holdings.open(scheduler, new Cache(scheduler, disk, 0), layout.spec(), new int[0])) {
        for (int shard : found.shardsInFiles()) {
          Arrays.stream(layout.holdersOf(shard)).forEach(holder -> matches[holder]++);
        }
      }
    }
    if (Arrays.stream(matches).anyMatch(count -> count > matches[id])) {
      throw PermacodeException.invalid(
          "This node's folder has no identity, and its strings are not those that are now placed at this address. Start it at the address that it had, or put its 'identity' back. Or start it with an empty folder, and keep this one: it may have the only copies.");
    }
  }

  /** Writes whichever of the two says something else. */
  void write(NodeIdentity identity) {
    record.writeIfChanged(identity);
    writeLabel(identity);
  }

  /** Returns whether it had to. */
  boolean writeLabel(NodeIdentity identity) {
    return labelling.call(() -> replaceLabel(identity));
  }

  private boolean replaceLabel(NodeIdentity identity) {
    String label = "member-%d-of-%016x".formatted(identity.node(), identity.cluster());
    List<String> present = labels(disk).stream().map(Matcher::group).toList();
    if (present.equals(List.of(label))) {
      return false;
    }
    present.forEach(disk::delete);
    disk.create(label).close();
    disk.syncDirectory();
    return true;
  }
}
