package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Permits;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.RepairFile;
import dev.permacode.storage.RepairWriter;
import dev.permacode.storage.ShardHolding;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;

/**
 * Fetches the segments that a dictionary's shards lack. Any holder will do for any stretch of
 * strings, this node's own damaged slabs included, since the catalog's digests check the whole
 * (R9).
 */
final class Repair {
  static final byte[] NO_STRINGS = Packer.pack(new Strings());

  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** A dead machine refuses nothing, and commits that wait for a move can't outlast a timeout. */
  private static final Duration PATIENCE_WITH_THE_SILENT = Duration.ofMillis(200);

  /** This bounds the work that a crash can undo. */
  private static final long STRINGS_PER_FILE = 16 << 20;

  /** As many again may be being read back, so that the disk and the cores both stay busy. */
  private static final int FILES_FILLED_AT_ONCE = 2;

  /**
   * A pass that has gained something then begins no file, so that other dictionaries get a turn.
   */
  private static final Duration TURN = Duration.ofSeconds(5);

  private static final int MOST_WAITING_THREADS = 8;
  private static final int INDEX_BYTES = 8;

  /** A slab's writer has given the file all but about this much. */
  private static final long MOST_BUFFERED_BYTES = 16 << 20;

  private final Shards shards;
  private final Machine machine;
  private final long reserve;
  private final long freeAtStart;
  private final boolean asksEveryNode;
  private final Set<Integer> silent;
  private final Set<Integer> unreachable = ConcurrentHashMap.newKeySet();

  /** The nodes that had strings which no holder had, and so are asked before the rest. */
  private final Set<Integer> strays = new ConcurrentSkipListSet<>();

  /** By shard, about how much has been fetched for the slabs that are being written. */
  private final Map<Integer, Long> underWay = new ConcurrentHashMap<>();

  private final Queue<RepairFile> files = new ConcurrentLinkedQueue<>();

  /** Whether the gaps that are being filled have given a file. */
  private volatile boolean hasGained;

  private volatile long missingStrings;
  private volatile String trouble = "";

  private Repair(Shards shards, long reserve, boolean asksEveryNode, Set<Integer> silent) {
    this.silent = silent;
    this.reserve = reserve;
    this.freeAtStart = shards.machine.disk().freeBytes();
    this.shards = shards;
    this.asksEveryNode = asksEveryNode;
    this.machine = shards.machine;
  }

  /**
   * Makes one pass, and returns whether it gained anything. If not, it throws, saying why, if a
   * shard is still behind.
   *
   * @param asksEveryNode in the last resort, since a restored catalog may have forgotten a move
   * @param silent the nodes whose last call failed. They get their full time only in that resort.
   */
  static boolean run(
      Shards shards,
      Predicate<ShardHolding> chosen,
      long reserve,
      boolean asksEveryNode,
      Set<Integer> silent) {
    shards.holdings.shards().stream()
        .filter(chosen.and(ShardHolding::needsRecheck))
        .forEach(shard -> recheck(shards, shard));
    shards.retryBehind();
    Repair repair = new Repair(shards, reserve, asksEveryNode, silent);
    if (repair.pass(chosen)) {
      shards.retryBehind();
      return true;
    }
    if (!repair.trouble.isEmpty()) {
      shards.holdings.checks().reconsiderDamage();
      throw PermacodeException.unavailable(repair.trouble);
    }
    return false;
  }

  /** The fault was in the shard's files, which are then marked for repair, or else in memory. */
  private static void recheck(Shards shards, ShardHolding shard) {
    try {
      shards.holdings.readingChain(
          shard::chain, chain -> shards.holdings.checks().verify(chain, chain.through().size()));
    } catch (PermacodeException e) {
      e.rethrowUnless(Kind.DAMAGED);
    }
    shard.forgetRebases();
    shards.holdings.forgetRecent();
  }

  private boolean pass(Predicate<ShardHolding> chosen) {
    long target = shards.target();
    List<ShardHolding> behind =
        shards.holdings.shards().stream()
            .filter(s -> s.isBehind() && Shards.lacks(s, target) && chosen.test(s))
            .toList();
    List<ShardHolding> far =
        shards.backup.isRestoring ? List.of() : shards.history.farFrom(target, behind);
    List<ShardHolding> near = new ArrayList<>(behind);
    near.removeAll(Set.copyOf(far));
    boolean nearGained = fillByRecords(near, target);
    // Only the records can tell what a shard lacks if no peer's list helps.
    return (!far.isEmpty() && (fill(gapsByPeers(far)) || fillByRecords(far, target))) || nearGained;
  }

  private List<RepairWriter.Gap> gapsByPeers(List<ShardHolding> far) {
    PeerPlan plan = new PeerPlan(shards, this::ask);
    int mostSteps = shards.history.stepsForEachOf(far.size());
    Queue<RepairWriter.Gap> gaps = new ConcurrentLinkedQueue<>();
    machine
        .scheduler()
        .parallel(
            far.size(),
            threads(),
            i -> {
              List<Integer> sources = sourcesOf(far.get(i).shard());
              plan.gapOf(far.get(i), sources.subList(1, sources.size()), mostSteps)
                  .ifPresent(gaps::add);
            });
    return gaps.stream().sorted(Comparator.comparingInt(RepairWriter.Gap::shard)).toList();
  }

  private boolean fillByRecords(List<ShardHolding> all, long target) {
    List<ShardHolding> behind = all;
    // A shard that nobody can supply must not hold up those that are further along.
    while (!behind.isEmpty()) {
      Head from = Shards.earliest(behind);
      ShardHistory.Window window = shards.history.after(from, target, behind);
      if (fill(gapsIn(window, behind))) {
        return true;
      }
      behind =
          behind.stream()
              .filter(s -> !Shards.lacks(s, window.to().version()) && Shards.lacks(s, target))
              .toList();
    }
    return false;
  }

  private static List<RepairWriter.Gap> gapsIn(
      ShardHistory.Window window, List<ShardHolding> behind) {
    return behind.stream()
        .flatMap(s -> s.gap(window.from(), window.steps(s.shard())).stream())
        .toList();
  }

  private boolean fill(List<RepairWriter.Gap> gaps) {
    hasGained = false;
    missingStrings = gaps.stream().mapToLong(RepairWriter.Gap::strings).sum();
    List<List<RepairWriter.Gap>> byFile = byFile(gaps);
    int threads = Math.ceilDiv(threads(), Math.clamp(byFile.size(), 1, FILES_FILLED_AT_ONCE));
    Permits filling = new Permits(machine.scheduler(), FILES_FILLED_AT_ONCE);
    Deadline turn = new Deadline(machine.scheduler(), TURN);
    machine
        .scheduler()
        .parallel(
            byFile.size(),
            2 * FILES_FILLED_AT_ONCE,
            i -> {
              if (!hasGained || !turn.passed()) {
                writeFile(byFile.get(i), filling, threads);
              }
            });
    if (hasGained && trouble.isEmpty()) {
      gaps.forEach(
          gap -> machine.lastLoad().noteRepaired(gap.steps().getLast().staging().attempt()));
    }
    return hasGained;
  }

  /** What comes from a backup goes first, since the other holders wait for it. */
  private List<List<RepairWriter.Gap>> byFile(List<RepairWriter.Gap> gaps) {
    List<RepairWriter.Gap> inOrder = new ArrayList<>();
    List<RepairWriter.Gap> fromNodes = new ArrayList<>();
    gaps.forEach(gap -> (readsBackup(gap.shard()) ? inOrder : fromNodes).add(gap));
    inOrder.addAll(fromNodes);
    List<List<RepairWriter.Gap>> byFile = new ArrayList<>();
    long room = 0;
    for (RepairWriter.Gap gap : inOrder) {
      if (room <= 0) {
        byFile.add(new ArrayList<>());
        room = STRINGS_PER_FILE;
      }
      byFile.getLast().add(gap);
      room -= gap.strings();
    }
    return byFile;
  }

  /** A thread mostly waits for the disks. */
  private int threads() {
    int waiting =
        Math.min(Math.max(machine.lookupThreads(), 2 * machine.workers()), MOST_WAITING_THREADS);
    return Math.max(machine.workers(), waiting);
  }

  private void writeFile(List<RepairWriter.Gap> gaps, Permits filling, int threads) {
    try (RepairFile file = shards.holdings.newRepairFile()) {
      files.add(file);
      filling.run(
          () -> machine.scheduler().parallel(gaps.size(), threads, i -> fetch(file, gaps.get(i))));
      if (file.publish()) {
        hasGained = true;
      }
    }
  }

  private void fetch(RepairFile file, RepairWriter.Gap gap) {
    RepairWriter writer = file.newWriter(gap);
    List<Integer> sources = sourcesOf(gap.shard());
    try {
      for (int source = 0, misses = 0; !writer.isComplete(); ) {
        byte[] block =
            (misses == 0 && readsBackup(gap.shard()))
                ? shards.backup.read(gap.shard(), writer)
                : NO_STRINGS;
        if (PackedBlock.countOf(block) == 0) {
          block = read(sources.get(source), gap.shard(), writer, false);
        }
        if (PackedBlock.countOf(block) == 0 && misses + 1 == sources.size()) {
          block = readUnconfirmed(sources, gap.shard(), writer);
        }
        boolean isLastResort =
            PackedBlock.countOf(block) == 0
                && misses + 1 == sources.size()
                && shards.backup.isStarved();
        if (isLastResort) {
          block = shards.backup.read(gap.shard(), writer);
        }
        int count = PackedBlock.countOf(block);
        if (count > 0) {
          underWay.merge(gap.shard(), block.length + (long) INDEX_BYTES * count, Long::sum);
          if (wouldReachReserve()) {
            trouble =
                "It has no room for shard %d of '%s'. Free some space, or add nodes."
                    .formatted(gap.shard(), shards.spec.name());
            return;
          }
          machine.throttle().giveWay(shards.spec, writer.wantedFirstCodes()[0], missingStrings);
          writer.add(block);
          shards.backup.noteCopied(count, isLastResort);
          misses = 0;
        } else if (++misses < sources.size()) {
          source = (source + 1) % sources.size();
        } else if (shards.backup.isRestoring) {
          return;
        } else {
          trouble =
              "It can't repair shard %d of '%s': no running node has code %d. Start the shard's other nodes."
                  .formatted(gap.shard(), shards.spec.name(), writer.wantedFirstCodes()[0]);
          return;
        }
      }
      writer.finish();
    } catch (PermacodeException e) {
      if (e.kind() != Kind.DAMAGED) {
        throw e;
      }
      trouble = e.getMessage();
    } finally {
      underWay.remove(gap.shard());
    }
  }

  /** Only one holder does, and the others copy from it, so that the backup is read once. */
  private boolean readsBackup(int shard) {
    return shards.backup.isRestoring
        && Arrays.stream(shards.layout().holdersOf(shard))
            .filter(node -> !machine.membership().isFailing(node))
            .findFirst()
            .equals(OptionalInt.of(machine.membership().id()));
  }

  /** The disk may have yet to see the file's last blocks, and loads write beside it. */
  private boolean wouldReachReserve() {
    long written = files.stream().mapToLong(RepairFile::size).sum();
    long buffered =
        underWay.values().stream().mapToLong(bytes -> Math.min(bytes, MOST_BUFFERED_BYTES)).sum();
    return reserve > 0
        && Math.min(freeAtStart - written, machine.disk().freeBytes()) - buffered < reserve;
  }

  /**
   * This node first, and last those that would cost each dictionary a timeout. The holders' own
   * order varies by shard, which spreads the reads.
   */
  private List<Integer> sourcesOf(int shard) {
    Layout layout = shards.layout();
    List<Integer> sources = new ArrayList<>(List.of(machine.membership().id()));
    Arrays.stream(layout.holdersOf(shard)).forEach(sources::add);
    layout.moves().stream().filter(move -> move.shard() == shard).forEach(m -> sources.add(m.to()));
    sources
        .subList(1, sources.size())
        .sort(
            Comparator.comparing(
                node ->
                    machine.membership().isFailing(node)
                        || machine.membership().isCutOffFrom(node)));
    return sources.stream().distinct().toList();
  }

  private byte[] readUnconfirmed(List<Integer> sources, int shard, RepairWriter writer) {
    Set<Integer> asked = new LinkedHashSet<>(sources);
    if (asksEveryNode) {
      asked.addAll(strays);
      machine.membership().topology().members().forEach(member -> asked.add(member.id()));
    }
    for (int node : asked) {
      byte[] block = read(node, shard, writer, true);
      if (PackedBlock.countOf(block) > 0) {
        strays.add(node);
        return block;
      }
    }
    return NO_STRINGS;
  }

  private byte[] read(int node, int shard, RepairWriter writer, boolean unconfirmed) {
    NodeRequest.Salvage request =
        new NodeRequest.Salvage(
            shards.spec.id(), shard, writer.wantedFirstCodes(), writer.wantedCounts(), unconfirmed);
    if (node == machine.membership().id()) {
      return shards.holdings.reading(() -> shards.salvage(request));
    }
    return ask(node, request).map(reply -> reply.blocks().getFirst()).orElse(NO_STRINGS);
  }

  /** Empty if the node has failed a call of this pass. */
  private <R extends Reply> Optional<R> ask(int node, NodeRequest<R> request) {
    if (!unreachable.contains(node)) {
      Duration patience =
          silent.contains(node) && !asksEveryNode ? PATIENCE_WITH_THE_SILENT : PATIENCE;
      try {
        R reply = machine.membership().call(node, request).await(patience);
        silent.remove(node);
        return Optional.of(reply);
      } catch (PermacodeException e) {
        unreachable.add(node);
        silent.add(node);
      }
    }
    return Optional.empty();
  }
}
