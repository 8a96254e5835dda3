package dev.permacode.server.lease;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.PackedCodes;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.ValueKind;
import dev.permacode.records.ErasureList;
import dev.permacode.records.Frame;
import dev.permacode.server.legacy.ErasedFingerprints;
import dev.permacode.server.witness.ErasedValues;
import dev.permacode.server.witness.ErasureFiles;
import dev.permacode.storage.Erased;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The erased values that one dictionary's files have no tombstone for: those of the lists that this
 * node's history lacks, and those that it awaits. They are hidden in each answer, and their bytes
 * stay until the leader has found them and committed their places.
 */
public final class HiddenStrings {
  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final Duration ASK_THE_LEADER_AFTER = Duration.ofMillis(500);

  private record Merged(Set<Long> ids, ErasedValues values, ErasedFingerprints earlier) {
    static final Merged NONE = new Merged(Set.of(), ErasedValues.NONE, ErasedFingerprints.NONE);
  }

  /** What a node's own history says of the values to hide. */
  public record Own(Lineage history, ValueKind kind, ErasedValues awaited) {}

  /** Tells a string, which has this code, from all others. */
  public interface Test {
    boolean hits(Strings strings, int row, long code);
  }

  private final Scheduler scheduler;
  private final ErasureFiles files;
  private final Leases.Asking leader;
  private final long origin;
  private final KeyedHash hash;
  private volatile Merged merged = Merged.NONE;
  private CompletableFuture<?> reading = CompletableFuture.completedFuture(true);
  private Deadline patience;
  private volatile String trouble = "";

  /** The last read from the witness. One that hangs is not joined by more. */
  private CompletableFuture<ErasureList> direct =
      CompletableFuture.failedFuture(PermacodeException.unavailable(""));

  HiddenStrings(
      Scheduler scheduler, ErasureFiles files, Leases.Asking leader, DictionarySpec spec) {
    this.leader = leader;
    this.scheduler = scheduler;
    this.files = files;
    this.origin = spec.origin();
    this.hash = spec.hash();
    this.patience = new Deadline(scheduler, PATIENCE);
  }

  /** For the values of these lists, and the awaited ones. Refuses if a list can't be read. */
  public Test testOf(List<Long> lists, Own own) {
    Merged listed = lists.isEmpty() ? Merged.NONE : including(lists);
    return (strings, row, code) ->
        own.awaited.has(hash, strings, row, code, own.kind)
            || listed.values.has(hash, strings, row, code, own.kind)
            || listed.earlier.hits(code, () -> hash.fingerprint(strings, row), own.history);
  }

  /** The blocks that answer the decode, without the strings that {@link #testOf} hits. */
  public List<byte[]> hide(
      List<Long> lists, Own own, NodeRequest.Decode decode, List<byte[]> blocks) {
    if (lists.isEmpty()) {
      merged = Merged.NONE;
      if (own.awaited.isEmpty()) {
        return blocks;
      }
    }
    Test hidden = testOf(lists, own);
    long[] positions = PackedCodes.unpack(decode.codes(), decode.count());
    List<byte[]> shown = new ArrayList<>();
    int first = 0;
    for (byte[] block : blocks) {
      Strings strings = PackedBlock.unpack(block);
      shown.add(without(hidden, strings, positions, first).map(Packer::pack).orElse(block));
      first += strings.count();
    }
    return shown;
  }

  /** Empty if it has none of them. */
  private static Optional<Strings> without(
      Test hidden, Strings strings, long[] positions, int first) {
    BitSet rows = new BitSet();
    for (int row = 0; row < strings.count(); row++) {
      long code = strings.label(row).codeAt(positions[first + row]);
      if (!strings.isErased(row) && hidden.hits(strings, row, code)) {
        rows.set(row);
      }
    }
    return rows.isEmpty() ? Optional.empty() : Optional.of(Erased.blanked(strings, rows::get));
  }

  /** To hide more lists than these is right too, since every copy hides every list. */
  private Merged including(List<Long> lists) {
    Merged known = merged;
    if (!known.ids().containsAll(lists)) {
      CompletableFuture<?> read;
      Duration left;
      synchronized (this) {
        if (reading.isDone()) {
          patience = new Deadline(scheduler, PATIENCE);
          reading = scheduler.fork(() -> read(lists));
        }
        read = reading;
        left = patience.left();
      }
      scheduler.await(read, left);
      known = merged;
    }
    if (!known.ids().containsAll(lists)) {
      throw PermacodeException.unavailable(
          ("It has yet to read the list of an erasure. " + trouble).strip());
    }
    return known;
  }

  private boolean read(List<Long> lists) {
    Merged before = merged;
    List<ErasureList> more =
        lists.stream().filter(id -> !before.ids().contains(id)).map(this::read).toList();
    merged =
        new Merged(
            Stream.concat(before.ids().stream(), lists.stream())
                .collect(Collectors.toUnmodifiableSet()),
            before
                .values()
                .plus(
                    ErasedValues.union(
                        more.stream().map(it -> ErasedValues.of(hash, it)).toList())),
            before.earlier().plus(more));
    return true;
  }

  /** From the witness or, if this node can't reach that, through the leader. */
  private ErasureList read(long id) {
    boolean isBusy = !direct.isDone();
    CompletableFuture<ErasureList> own =
        isBusy ? new CompletableFuture<>() : scheduler.fork(() -> files.read(origin, id));
    direct = isBusy ? direct : own;
    try {
      if (!isBusy && scheduler.await(own, ASK_THE_LEADER_AFTER)) {
        return scheduler.join(own);
      }
    } catch (PermacodeException e) {
      trouble = e.getMessage();
    }
    try {
      Reply.Blocks passedOn = (Reply.Blocks) leader.ask(new CatalogRequest.ReadList(origin, id));
      return Frame.decode(
          ErasureList.class, passedOn.blocks().getFirst(), "The list of an erasure");
    } catch (PermacodeException e) {
      // A slow witness may have answered meanwhile.
      if (own.isDone()) {
        return scheduler.join(own);
      }
      throw e;
    }
  }
}
