package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Change;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.core.values.ValueKind;
import dev.permacode.storage.Holdings;
import dev.permacode.storage.RepairWriter;
import dev.permacode.storage.ShardHolding;
import dev.permacode.storage.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Reads one dictionary's version records, as far as they concern some shards. */
final class ShardHistory {
  /** So few versions are cheap to ask for, and a relay fetches them once for its group. */
  static final int FEW_VERSIONS = 16;

  /** A shard that lacks more is brought up without each version's record. */
  static final int MOST_NEAR_VERSIONS = 256;

  /** A node with little memory has room for fewer, at about this much for each. */
  private static final int BYTES_PER_NEAR_VERSION = 256 << 10;

  /** Earlier nodes know neither of the requests that take the records' place. */
  private static final int LEVEL_OF_SHORTCUTS = 7;

  private static final int VERSIONS_PER_QUESTION = 1024;

  /** A repair that can't go on reads its window again at each try. */
  private static final int VERSIONS_PER_WINDOW = 1 << 16;

  /** The heap that one version of one shard takes, in the reply and in the window. */
  private static final int BYTES_PER_STEP = 128;

  private static final int[] NO_SHARDS = {};

  /** What the versions after {@code from}, up to {@code to}, added to each shard. */
  record Window(Head from, Head to, Map<Integer, List<Step>> stepsByShard) {
    List<Step> steps(int shard) {
      return stepsByShard.getOrDefault(shard, List.of());
    }
  }

  final Erasures erasures;

  private final Machine machine;
  private final long dictionary;

  /** One pass of a repair fetches no more than this, unless a single version has more. */
  private final long stringsPerWindow;

  /** The history that every chain here is part of. It only ever grows. */
  private volatile Lineage lineage;

  private volatile Reply.KindAsOf kind = new Reply.KindAsOf(ValueKind.BYTES, 0);

  ShardHistory(Machine machine, Holdings holdings) {
    DictionarySpec spec = holdings.spec();
    this.machine = machine;
    this.dictionary = spec.id();
    this.stringsPerWindow = (long) RepairWriter.Gap.MOST_STRINGS * spec.shards();
    this.lineage = Lineage.empty(spec);
    this.erasures = new Erasures(machine, holdings, this::extend);
  }

  /** For a version that some chain has reached: whether it is the one that the caller means. */
  boolean contains(Head version) {
    return lineage.contains(version);
  }

  /** Having come as far as the leader's erasure says nothing if that was in another history. */
  void requireSameErasure(long version, long era) {
    Lineage own = lineage;
    if (era != 0 && version <= own.head().version() && own.eraOf(version) != era) {
      throw PermacodeException.unavailable(
          "The erasure of version " + version + " is of another history than this node's.");
    }
  }

  /** How many the newest version that this node has read has, without the retired codes. */
  long strings(DictionarySpec spec) {
    return lineage.count(spec);
  }

  Lineage lineage() {
    return lineage;
  }

  /** The dictionary's, as of the newest version that this node has read, or a later one. */
  ValueKind kind() {
    return kind.kind();
  }

  private synchronized void note(Reply.KindAsOf told) {
    kind = told.version() >= kind.version() ? told : kind;
  }

  private List<Change> learn(Reply.Changes answer) {
    answer.kind().ifPresent(this::note);
    learn(answer.lineage(), answer.lastErasure());
    return answer.changes();
  }

  private void learn(Lineage told, long lastErasure) {
    extend(told);
    erasures.learnThrough(lastErasure);
  }

  /** The shards that lack too many versions before that one to read the record of each. */
  List<ShardHolding> farFrom(long version, List<ShardHolding> shards) {
    long near = Math.clamp(machine.memoryBytes() / BYTES_PER_NEAR_VERSION, 2, MOST_NEAR_VERSIONS);
    return machine.membership().topology().level() < LEVEL_OF_SHORTCUTS
        ? List.of()
        : shards.stream().filter(shard -> Shards.lacks(shard, version - near)).toList();
  }

  /** The digests that the shards have at the catalog's head, which is at least that version. */
  Reply.ShardDigests digestsAtHead(long version, List<ShardHolding> shards) {
    int[] numbers = shards.stream().mapToInt(ShardHolding::shard).toArray();
    Reply.ShardDigests told =
        machine.membership().ask(new CatalogRequest.DigestsAtHead(dictionary, version, numbers));
    note(told.kind());
    learn(told.lineage(), told.lastErasure());
    machine.seenVersions().saw(dictionary, told.lineage().head());
    return told;
  }

  /** What the version that has the code added to the shard. */
  Change changeWith(long code, int shard) {
    Change change =
        learn(machine.membership().ask(new CatalogRequest.ChangeWithCode(dictionary, shard, code)))
            .getFirst();
    machine.seenVersions().saw(dictionary, change.head());
    return change;
  }

  /** How many steps each of so many shards may have in memory at once. */
  int stepsForEachOf(int shards) {
    return Math.clamp(roomForSteps() / shards, FEW_VERSIONS, VERSIONS_PER_WINDOW);
  }

  private long roomForSteps() {
    return machine.memoryBytes() / 16 / BYTES_PER_STEP;
  }

  private synchronized void extend(Lineage told) {
    if (told.contains(lineage.head())) {
      lineage = told;
    } else if (!lineage.contains(told.head())) {
      throw forked(lineage.head());
    }
  }

  /**
   * The next stretch of versions after {@code from}, up to the target at most. A repair pays for
   * each shard of each window, so room that small loads leave is filled with further versions.
   */
  Window after(Head from, long target, List<ShardHolding> shards) {
    long end = Math.min(target, from.version() + VERSIONS_PER_WINDOW);
    long roomForSteps = roomForSteps();
    int[] numbers = shards.stream().mapToInt(ShardHolding::shard).toArray();
    Map<Integer, List<Step>> steps = new HashMap<>();
    Head parent = from;
    do {
      long fitting = Math.clamp(roomForSteps / numbers.length, FEW_VERSIONS, VERSIONS_PER_QUESTION);
      long last = Math.min(end, parent.version() + fitting);
      for (Change change :
          learn(follow(LongStream.rangeClosed(parent.version() + 1, last).toArray(), numbers))) {
        if (change.parentDigest() != parent.digest()) {
          throw forked(parent);
        }
        for (Change.Segment segment : change.segments()) {
          steps
              .computeIfAbsent(segment.shard(), shard -> new ArrayList<>())
              .add(new Step(parent, change.head(), change.staging(), segment));
        }
        roomForSteps -= change.segments().size();
        parent = change.head();
      }
    } while (parent.version() < end
        && roomForSteps / numbers.length >= FEW_VERSIONS
        && parent.size() - from.size() < stringsPerWindow);
    machine.seenVersions().saw(dictionary, parent);
    return new Window(from, parent, steps);
  }

  /**
   * The changes of those versions, seen committed by this node, that the catalog still has. The
   * others are noted as missing.
   */
  Map<Head, Change> recall(List<Head> seen, int[] shards) {
    Map<Head, Change> changes = new HashMap<>();
    Consumer<Change> keep = change -> changes.put(change.head(), change);
    boolean asked = false;
    try {
      // Without a leader nobody can say that a version doesn't exist.
      if (machine.membership().hasJoined()) {
        askAll(numbers(seen.stream()), shards, keep);
        asked = true;
      }
    } catch (PermacodeException e) {
      e.rethrowUnless(Kind.NOT_FOUND);
    }
    if (!asked) {
      Lineage surviving = ask(new long[0], NO_SHARDS).lineage();
      askAll(numbers(seen.stream().filter(surviving::contains)), shards, keep);
    }
    SeenVersions seenVersions = machine.seenVersions();
    seenVersions.noteMissing(
        dictionary, seen.stream().filter(head -> !changes.containsKey(head)).distinct().toList());
    seenVersions.saw(dictionary, lineage.head());
    return changes;
  }

  /** Returns once this node's disk has a record of that committed version, or of a later one. */
  void note(Head version) {
    SeenVersions seenVersions = machine.seenVersions();
    if (!lineage.contains(version)) {
      askAll(new long[] {version.version()}, NO_SHARDS, _ -> {});
    }
    seenVersions.saw(dictionary, lineage.head());
    if (seenVersions.newest(dictionary).filter(it -> it.version() >= version.version()).isEmpty()) {
      throw forked(version);
    }
    seenVersions.saveUnless(
        dictionary, saved -> saved.version() >= version.version() && lineage.contains(saved));
  }

  private static long[] numbers(Stream<Head> versions) {
    return versions.mapToLong(Head::version).distinct().sorted().toArray();
  }

  /** The version of each of the stagings that committed between the size and the head. */
  Map<StagingId, Long> versionsOf(Set<StagingId> stagings, long size, Head head) {
    // A catalog that has lost history would call a committed load aborted.
    Head seen = lineage.head();
    if (seen.version() > 0) {
      askAll(new long[] {seen.version()}, NO_SHARDS, _ -> {});
    }
    Map<StagingId, Long> versions = new HashMap<>();
    long last = head.version();
    for (boolean above = true; above && last > 0; ) {
      int count = Math.clamp(head.version() - last, FEW_VERSIONS, VERSIONS_PER_QUESTION);
      long first = Math.max(1, last - count + 1);
      List<Change> changes = new ArrayList<>();
      askAll(LongStream.rangeClosed(first, last).toArray(), NO_SHARDS, changes::add);
      machine.seenVersions().saw(dictionary, lineage.head());
      changes.stream()
          .filter(change -> stagings.contains(change.staging()))
          .forEach(change -> versions.put(change.staging(), change.head().version()));
      above = changes.getFirst().head().size() > size;
      last = first - 1;
    }
    return versions;
  }

  private void askAll(long[] versions, int[] shards, Consumer<Change> each) {
    for (int done = 0; done < versions.length; ) {
      int end = Math.min(versions.length, done + VERSIONS_PER_QUESTION);
      List<Change> some = learn(ask(Arrays.copyOfRange(versions, done, end), shards));
      some.forEach(each);
      done += some.size();
    }
  }

  /** After a commit every node wants the same few versions. One that is far behind asks alone. */
  private Reply.Changes follow(long[] versions, int[] shards) {
    if (versions.length > FEW_VERSIONS) {
      return ask(versions, shards);
    }
    Membership membership = machine.membership();
    int[] wanted = membership.withShardsOfGroup(dictionary, shards);
    return membership.askWithGroup(new CatalogRequest.History(dictionary, versions, wanted));
  }

  private Reply.Changes ask(long[] versions, int[] shards) {
    return machine.membership().ask(new CatalogRequest.History(dictionary, versions, shards));
  }

  private static PermacodeException forked(Head seen) {
    return new PermacodeException(
        Kind.HALTED,
        "This node has seen a version " + seen.version() + " that the catalog has lost.");
  }
}
