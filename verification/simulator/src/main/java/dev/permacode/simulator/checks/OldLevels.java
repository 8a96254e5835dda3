package dev.permacode.simulator.checks;

import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Layout;
import dev.permacode.records.Frame;
import dev.permacode.records.IndexDirectory;
import dev.permacode.records.StoredLevel;
import dev.permacode.records.StoredRun;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.storage.index.IndexFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Reads the old levels of indexes from the nodes' files. It notes which kinds of fold a run has
 * reached, and says what folds have left undone.
 */
public final class OldLevels extends Check {
  private static final int FRAME_TRAILER_BYTES = 16;

  private record Replica(String host, long dictionary, int shard) {}

  private final Map<Replica, StoredLevel> lastWritten = new HashMap<>();

  /** By host, the shard of the slice that it wrote last. */
  private final Map<String, Integer> lastSliced = new HashMap<>();

  OldLevels(Cluster cluster) {
    super(cluster);
  }

  /** Nothing if it is damaged. */
  private static Optional<IndexDirectory> directoryOf(Drive drive, String name) {
    byte[] bytes = drive.bytesOf(name);
    try {
      int end = bytes.length - FRAME_TRAILER_BYTES;
      int length = Math.clamp(Bytes.getInt(bytes, end), 0, end);
      byte[] frame = Arrays.copyOfRange(bytes, end - length, bytes.length);
      return Optional.of(Frame.decode(IndexDirectory.class, frame, name));
    } catch (PermacodeException | IndexOutOfBoundsException damaged) {
      return Optional.empty();
    }
  }

  @Override
  public void disk(SimProcess process, String operation, String file) {
    if (operation.equals("rename") && file.endsWith(IndexFile.SUFFIX)) {
      String from = file.substring(0, file.indexOf(' '));
      cluster
          .host(process.name())
          .filter(host -> host.drive().names().contains(from))
          .flatMap(host -> directoryOf(host.drive(), from))
          .ifPresent(directory -> noteWritten(process.name(), directory));
    }
  }

  private void noteWritten(String host, IndexDirectory directory) {
    directory.level().ifPresent(level -> noteFold(host, directory.dictionary(), level));
    for (IndexDirectory.Entry entry : directory.entries()) {
      entry.run().slice().ifPresent(_ -> lastSliced.put(host, entry.run().shard()));
      StoredLevel level =
          lastWritten.get(new Replica(host, directory.dictionary(), entry.run().shard()));
      cluster.coverage.reachIf(
          level != null && isSliceOf(level, entry.run()), Case.LOST_SLICE_REBUILT_ALONE);
    }
  }

  private void noteFold(String host, long dictionary, StoredLevel level) {
    StoredLevel before = lastWritten.put(new Replica(host, dictionary, level.shard()), level);
    cluster.coverage.reachIf(
        before == null && lastSliced.getOrDefault(host, level.shard()) != level.shard(),
        Case.FOLDS_AT_ONCE);
    if (before != null && before.count() < level.count()) {
      boolean doubled = before.sliceSums().length < level.sliceSums().length;
      cluster.coverage.reach(doubled ? Case.FOLD_DOUBLES_THE_SLICES : Case.FOLD_EXTENDS_A_LEVEL);
    }
    for (Ledger each : cluster.truth.ledgers()) {
      if (cluster.truth.layout(each).spec().id() == dictionary) {
        cluster.coverage.reachIf(!each.erased().isEmpty(), Case.FOLD_AFTER_AN_ERASURE);
        cluster.coverage.reachIf(
            each.entries().stream()
                .flatMap(it -> it.inputs().stream())
                .anyMatch(Ledger.Input::isImport),
            Case.FOLD_AFTER_AN_IMPORT);
      }
    }
    cluster.coverage.reachIf(
        cluster.truth.catalog().topology().layouts().stream()
            .map(Layout::spec)
            .anyMatch(spec -> spec.id() == dictionary && spec.origin() != dictionary),
        Case.FOLD_AFTER_A_RESTORE);
  }

  private static boolean isSliceOf(StoredLevel level, StoredRun run) {
    return run.slice().isPresent()
        && run.shard() == level.shard()
        && LongStream.of(level.sliceSums()).anyMatch(sum -> sum == run.sum());
  }

  /** Names the host unless it has written a level of so many strings of the first dictionary. */
  public List<String> unwritten(Host host, int shard, long leastStrings) {
    StoredLevel level = lastWritten.get(new Replica(host.name(), layout().spec().id(), shard));
    return level != null && level.count() >= leastStrings
        ? List.of()
        : List.of(host.name() + " with no fold of shard " + shard);
  }

  /**
   * What keeps the host from having, for the first dictionary's shard, one whole level of at least
   * so many strings with both of its outlines, and nothing of another.
   */
  public List<String> undone(Host host, int shard, long leastStrings) {
    List<StoredLevel> levels = new ArrayList<>();
    List<StoredRun> slices = new ArrayList<>();
    for (String name : host.drive().names()) {
      if (name.startsWith(layout().spec().identity()) && name.endsWith(IndexFile.SUFFIX)) {
        Optional<IndexDirectory> directory = directoryOf(host.drive(), name);
        directory
            .flatMap(IndexDirectory::level)
            .filter(it -> it.shard() == shard)
            .ifPresent(levels::add);
        directory.stream()
            .flatMap(it -> it.entries().stream())
            .map(IndexDirectory.Entry::run)
            .filter(run -> run.shard() == shard && run.slice().isPresent())
            .forEach(slices::add);
      }
    }
    boolean done =
        levels.size() == 2
            && levels.getFirst().outlineSum() == levels.getLast().outlineSum()
            && levels.getFirst().count() >= leastStrings
            && slices.size() == levels.getFirst().sliceSums().length
            && slices.stream().allMatch(run -> isSliceOf(levels.getFirst(), run));
    return done
        ? List.of()
        : List.of(
            "%s with levels of %s strings and %d slices in shard %d"
                .formatted(
                    host.name(),
                    levels.stream().map(StoredLevel::count).toList(),
                    slices.size(),
                    shard));
  }
}
