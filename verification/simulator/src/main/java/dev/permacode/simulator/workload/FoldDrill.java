package dev.permacode.simulator.workload;

import dev.permacode.core.Bytes;
import dev.permacode.core.protocol.Layout;
import dev.permacode.simulator.checks.OldLevels;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.Damage;
import dev.permacode.simulator.world.DiskError;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.storage.index.IndexFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard grows until its server must fold it, and a mishap strikes at one of that node's
 * operations on index files. Then one of those files is lost or rots. Every string must keep its
 * code when it is loaded again, and the node must end with one whole level (R4).
 */
public final class FoldDrill implements Observer {
  private static final int PAGE_BYTES = 512;
  private static final int CHECKED_BYTES = PAGE_BYTES - Integer.BYTES;
  private static final int MOST_NEW_STRINGS = 600;

  private enum Mishap {
    CRASH,
    POWER_LOSS,
    NO_ROOM,
    DISK_ERROR,
    FILE_LOST,
    BIT_FLIPS
  }

  /** The process's own copy of what it is about to write. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Write(byte[] bytes, int offset, int length) {}

  private final Workload workload;
  private final Cluster cluster;
  private final Chance chance;
  private final int shard;
  private final Host host;
  private final Mishap mishap;
  private Write lastWrite = new Write(new byte[0], 0, 0);
  private int operationsLeft;
  private boolean over;

  private FoldDrill(Workload workload, int shard, Host host) {
    this.workload = workload;
    this.cluster = workload.cluster;
    this.chance = cluster.chance;
    this.shard = shard;
    this.host = host;
    this.mishap = chance.pick(List.of(Mishap.values()));
    this.operationsLeft = (int) chance.anyScale(8, 160);
  }

  /** The cluster must be whole. */
  public static void run(Workload workload) {
    Cluster cluster = workload.cluster;
    int shard = cluster.ledger.shardOf("fold-" + cluster.chance.anyLong());
    int server = cluster.truth.layout().holdersOf(shard)[0];
    String name = cluster.truth.catalog().topology().member(server).address().host();
    new FoldDrill(workload, shard, cluster.host(name).orElseThrow()).run();
  }

  private void run() {
    cluster.world.log("FAULT", () -> mishap + " as " + host.name() + " folds shard " + shard);
    long before = stringsOfShard().count();
    int fresh = cluster.settings.foldPolicy().sliceEntries() + 1 + (int) before / 8;
    cluster.observe(this);
    host.drive()
        .inMemory((_, bytes, offset, length) -> lastWrite = new Write(bytes, offset, length));
    if (chance.oneIn(3)) {
      workload.startErasure(Duration.ofSeconds(12));
    }
    load(newStrings(Math.min(fresh, MOST_NEW_STRINGS)));
    long leastInLevel = fresh <= MOST_NEW_STRINGS ? before + 1 : 0;
    OldLevels levels = workload.checks.levels();
    await(() -> levels.unwritten(host, shard, leastInLevel));
    over = true;
    host.drive().inMemory((_, _, _, _) -> {});
    anyIndexFile().ifPresent(this::harm);
    load(stringsOfShard().toList());
    workload.checks.recovery().awaitWholeness();
    await(() -> levels.undone(host, shard, leastInLevel));
  }

  private Stream<String> stringsOfShard() {
    return cluster.ledger.entries().stream()
        .flatMap(entry -> entry.added().stream())
        .filter(value -> cluster.ledger.shardOf(value) == shard);
  }

  private List<String> newStrings(int count) {
    String stem = "fold-" + chance.anyLong() + "-";
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> stem + i)
        .filter(value -> cluster.ledger.shardOf(value) == shard)
        .limit(count)
        .toList();
  }

  private void load(List<String> values) {
    workload.newJob(() -> new ArrayList<@Nullable String>(values)).start();
    workload.checks.recovery().await(workload::unfinished);
  }

  /** Unless the shard has moved away, as it may while the node is down. */
  private void await(Supplier<List<String>> unfinished) {
    workload
        .checks
        .recovery()
        .await(
            () -> {
              host.startIfDown();
              return holdsShard() ? unfinished.get() : List.of();
            });
  }

  private boolean holdsShard() {
    Layout layout = cluster.truth.layout();
    return cluster.memberAt(host).stream()
        .anyMatch(
            member -> IntStream.of(layout.holdersOf(shard)).anyMatch(it -> it == member.id()));
  }

  private Optional<String> anyIndexFile() {
    String identity = cluster.truth.layout().spec().identity();
    List<String> files =
        host.drive().names().stream()
            .filter(name -> name.startsWith(identity) && name.endsWith(IndexFile.SUFFIX))
            .toList();
    return files.isEmpty() ? Optional.empty() : Optional.of(chance.pick(files));
  }

  private void harm(String file) {
    cluster.world.log("FAULT", () -> file + " is lost or rots on " + host.name());
    if (chance.oneIn(2)) {
      host.drive().loseFile(file);
    } else {
      int at = chance.below(host.drive().size(file));
      host.drive().damage(file, new Damage(Damage.Shape.BIT_FLIPS, at, at + 1));
    }
    if (chance.oneIn(2)) {
      restart(host.process()::kill);
    }
  }

  private void restart(Runnable stop) {
    stop.run();
    cluster.world.after(chance.millis(1, 300), host::startIfDown);
  }

  @Override
  public void disk(SimProcess process, String operation, String file) {
    if (over
        || !process.equals(host.process())
        || !file.contains(IndexFile.SUFFIX)
        || operationsLeft-- > 0
        || (mishap == Mishap.BIT_FLIPS
            && !(operation.equals("write") && lastWrite.length >= PAGE_BYTES))) {
      return;
    }
    over = true;
    cluster.world.log("FAULT", () -> mishap + " at " + operation + " " + file);
    cluster.coverage.reach(Case.MISHAP_AS_A_LEVEL_IS_DUE);
    switch (mishap) {
      case CRASH -> restart(process::kill);
      case POWER_LOSS -> restart(host::losePower);
      case NO_ROOM -> host.drive().failNext(DiskError.NO_ROOM);
      case DISK_ERROR ->
          host.drive().failNext(chance.pick(List.of(DiskError.REFUSAL, DiskError.HALF_DONE)));
      case FILE_LOST -> anyIndexFile().ifPresent(host.drive()::loseFile);
      case BIT_FLIPS -> flipIn(lastWrite);
    }
  }

  /** Under its page's checksum, so that only a sum made from the strings can show it. */
  private void flipIn(Write write) {
    byte[] bytes = write.bytes;
    int page = write.offset + PAGE_BYTES * chance.below(write.length / PAGE_BYTES);
    int bit = (int) chance.anyScale(1, Byte.SIZE * CHECKED_BYTES) - 1;
    int salted =
        Bytes.getInt(bytes, page + CHECKED_BYTES) ^ Bytes.checksum(bytes, page, CHECKED_BYTES);
    bytes[page + bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
    Bytes.setInt(bytes, page + CHECKED_BYTES, salted ^ Bytes.checksum(bytes, page, CHECKED_BYTES));
  }
}
