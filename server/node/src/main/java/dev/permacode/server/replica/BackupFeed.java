package dev.permacode.server.replica;

import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Signal;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.RepairWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A repair's source while a dictionary is being restored. Nodes may be unable to reach the backup,
 * or the client that can, so the client keeps asking what they want.
 */
final class BackupFeed {
  /** For one block, from a slow store. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final Duration TO_WAIT_FOR_OTHERS = Duration.ofSeconds(5);

  private record Want(int shard, long code, CompletableFuture<NodeRequest.Supply> supply) {}

  private final AtomicLong copied = new AtomicLong();
  volatile boolean isRestoring;

  private final Scheduler scheduler;
  private final Signal wanted;
  private final Queue<Want> untold = new ConcurrentLinkedQueue<>();
  private final Map<Long, Want> open = new ConcurrentHashMap<>();

  private final Deadline starved;

  /** Once it has passed, no repair waits for the client. */
  private volatile Deadline clientGone;

  BackupFeed(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.wanted = new Signal(scheduler);
    this.starved = new Deadline(scheduler, TO_WAIT_FOR_OTHERS);
    this.clientGone = new Deadline(scheduler, Duration.ZERO);
  }

  void noteCopied(int strings, boolean asLastResort) {
    copied.addAndGet(strings);
    if (!asLastResort) {
      starved.restart();
    }
  }

  /** Whether nothing has come the usual way for a while, as when the client can't reach a node. */
  boolean isStarved() {
    return isRestoring && starved.passed();
  }

  Reply.Wanted answer(NodeRequest.Feed request) {
    if (clientGone.passed()) {
      starved.restart();
    }
    clientGone = new Deadline(scheduler, PATIENCE);
    request
        .supply()
        .ifPresent(
            supply ->
                Optional.ofNullable(open.get(supply.code()))
                    .ifPresent(it -> it.supply().complete(supply)));
    wanted.await(() -> !untold.isEmpty(), Call.HOLD);
    Want next = untold.poll();
    return next == null
        ? new Reply.Wanted(0, 0, copied.get())
        : new Reply.Wanted(next.shard(), next.code(), copied.get());
  }

  /** The next of the strings that the writer wants, or none. It checks them against the catalog. */
  byte[] read(int shard, RepairWriter writer) {
    Want want = new Want(shard, writer.wantedFirstCodes()[0], new CompletableFuture<>());
    if (clientGone.passed() || !await(want)) {
      return Repair.NO_STRINGS;
    }
    NodeRequest.Supply supply = scheduler.join(want.supply());
    int count = PackedBlock.countOf(supply.block());
    int from = Math.clamp(supply.skip(), 0, count);
    int to =
        (int) Math.min(count, from + Arrays.stream(writer.wantedCounts()).asLongStream().sum());
    if (to - from == count) {
      return supply.block();
    }
    Strings part = new Strings();
    part.addAll(PackedBlock.unpack(supply.block()), from, to);
    return Packer.pack(part);
  }

  private boolean await(Want want) {
    open.put(want.code(), want);
    untold.add(want);
    wanted.raise();
    try {
      return scheduler.await(want.supply(), PATIENCE);
    } finally {
      untold.remove(want);
      open.remove(want.code());
    }
  }
}
