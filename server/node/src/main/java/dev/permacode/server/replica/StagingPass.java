package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.PhaseLog;
import dev.permacode.core.env.WorkQueue;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Routing;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.server.replica.Copying.Catch;
import dev.permacode.storage.SegmentCopies;
import dev.permacode.storage.StagedSegment;
import dev.permacode.storage.StagingFile;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One try at staging the shards that this node still lacks, under one routing. It builds those that
 * it serves as their pieces come in, copies the rest from their servers, and syncs one file. Any
 * {@link SpareCopies} follow in a second.
 */
final class StagingPass {
  private static final System.Logger LOG = System.getLogger(StagingPass.class.getName());
  private static final Duration COPY_PATIENCE = Call.HOLD.plusSeconds(4);
  private static final Duration OVERDUE = Call.HOLD.plusMillis(100);

  /** So few strings take less time to stage than another thread takes to wake. */
  static final int FEW_STRINGS = 100;

  final SpareCopies spare;

  private final Shards shards;
  private final Machine machine;
  private final OpenLoad load;
  private final StagingId id;
  private final NodeRequest.Stage request;
  private final long routingDigest;

  /** A first pass syncs what it can get. A second gives a slow link all of its time. */
  private final boolean skipsTheSilent;

  private final List<Integer> toServe = new ArrayList<>();
  private final Map<Integer, List<Integer>> toCopy = new TreeMap<>();
  private final Map<Integer, StagedSegment> written = new ConcurrentSkipListMap<>();
  private final Set<Integer> failed = new ConcurrentSkipListSet<>();
  private final AtomicInteger toBuild = new AtomicInteger();
  private final AtomicLong extentsCopied = new AtomicLong();
  private final CompletableFuture<Boolean> cancelled = new CompletableFuture<>();
  private volatile boolean delivered;
  private volatile boolean done;
  private volatile boolean hasUnreportedFile;
  private volatile boolean diskFull;
  private volatile String trouble = "";

  StagingPass(
      Shards shards,
      OpenLoad load,
      NodeRequest.Stage request,
      Routing routing,
      int[] lacking,
      boolean isFirst) {
    this.skipsTheSilent = isFirst;
    this.shards = shards;
    this.machine = shards.machine;
    this.load = load;
    this.id = StagingId.of(request.attempt(), request.runs());
    this.request = request;
    this.routingDigest = routing.digestAround(machine.membership().id());
    for (int shard : lacking) {
      int server = routing.serverOf(shard);
      if (server == machine.membership().id()) {
        toServe.add(shard);
      } else if (shards.isFarBehind(shard)) {
        trouble = "It is still catching up.";
      } else {
        toCopy.computeIfAbsent(server, node -> new ArrayList<>()).add(shard);
      }
    }
    toBuild.set(toServe.size());
    this.spare = new SpareCopies(machine, routing, toCopy.values());
  }

  /** A strike elsewhere in the cluster changes nothing here, so the pass goes on. */
  boolean isFor(StagingId staging, Routing requested) {
    return id.equals(staging) && routingDigest == requested.digestAround(machine.membership().id());
  }

  /** From now on, a piece that has not arrived never will. */
  void noteDelivered() {
    if (!delivered) {
      delivered = true;
      load.news.raise();
    }
  }

  /** Starts nothing more, but keeps what is done. */
  void cancel() {
    if (cancelled.complete(true)) {
      load.news.raise();
    }
  }

  boolean isDone() {
    return done;
  }

  /** Whether the leader should hear from this node now. */
  boolean hasNews() {
    return done || hasUnreportedFile;
  }

  /** Comes before a look at what is durable. */
  void noteReporting() {
    hasUnreportedFile = false;
  }

  /** A segment that may not be durable here yet, but can be copied. */
  Optional<StagedSegment> written(StagingId staging, int shard) {
    return id.equals(staging) ? Optional.ofNullable(written.get(shard)) : Optional.empty();
  }

  Reply.Staged report(int[] durable, boolean complete) {
    int[] gaveUp = failed.stream().mapToInt(Integer::intValue).toArray();
    int left = toBuild.get();
    return new Reply.Staged(
        complete,
        durable,
        gaveUp,
        toServe.size(),
        left,
        Math.min(left, machine.workers()),
        diskFull,
        trouble,
        extentsCopied.get());
  }

  void run() {
    try {
      machine.heap().awaitRoomForSlabs();
      boolean hasWritten = writeFile(_ -> true, this::startAll);
      PhaseLog.ended("stage");
      if (hasWritten && !spare.isEmpty()) {
        hasUnreportedFile = true;
        load.news.raise();
        spare.awaitTurn(cancelled);
        writeFile(spare::has, this::startSpare);
      }
      // A pass that is cancelled while it syncs leaves the next one nothing to write.
      if (hasWritten && failed.isEmpty() && shardsToStage().allMatch(written::containsKey)) {
        machine.lastLoad().noteStaged(id.attempt());
      }
    } finally {
      done = true;
      load.news.raise();
    }
  }

  private Stream<Integer> shardsToStage() {
    return Stream.concat(toServe.stream(), toCopy.values().stream().flatMap(List::stream));
  }

  /** Makes the chosen shards' segments durable. Returns whether that took a file. */
  private boolean writeFile(
      Predicate<Integer> chosen, BiConsumer<StagingFile, List<CompletableFuture<Boolean>>> start) {
    boolean hasWritten = false;
    try (StagingFile file = shards.holdings.newStagingFile(id)) {
      List<CompletableFuture<Boolean>> tasks = new ArrayList<>();
      start.accept(file, tasks);
      tasks.forEach(machine.scheduler()::join);
      boolean isSealed = file.seal();
      List<StagedSegment> segments =
          written.values().stream().filter(segment -> chosen.test(segment.shard())).toList();
      shards.rebaseEarly(segments);
      file.publish(segments);
      hasWritten = isSealed;
    } catch (RuntimeException | VirtualMachineError e) {
      List<Integer> lost = shardsToStage().filter(chosen).toList();
      lost.forEach(written::remove);
      fail(lost, e);
    }
    shards.outOfRoom = diskFull;
    try {
      // The load may have committed on the other replicas meanwhile.
      if (!written.isEmpty()) {
        shards.retryBehind();
      }
    } catch (PermacodeException repairWillTryAgain) {
      LOG.log(Level.DEBUG, repairWillTryAgain.getMessage());
    }
    return hasWritten;
  }

  private void startAll(StagingFile file, List<CompletableFuture<Boolean>> tasks) {
    Consumer<SegmentCopies> putOff =
        copies -> written.values().stream().findFirst().ifPresent(it -> spare.takeFrom(copies, it));
    toCopy.forEach((server, wanted) -> startCopies(file, server, wanted, putOff, tasks));
    startBuilds(file, tasks);
  }

  private void startSpare(StagingFile file, List<CompletableFuture<Boolean>> tasks) {
    toCopy.forEach(
        (server, all) ->
            startCopies(file, server, all.stream().filter(spare::has).toList(), _ -> {}, tasks));
  }

  private void startBuilds(StagingFile file, List<CompletableFuture<Boolean>> tasks) {
    WorkQueue builders = new WorkQueue(machine.scheduler()::executeBulk, machine.workers());
    List<Integer> waiting = new ArrayList<>(toServe);
    while (!waiting.isEmpty()) {
      CompletableFuture<Boolean> change = load.news.next();
      if (cancelled.isDone()) {
        return;
      }
      boolean nothingMoreComing = delivered || load.isClosed();
      int unbuilt = toBuild.get();
      waiting.removeIf(
          shard -> {
            Optional<Candidates.Proven> proven =
                load.candidates.prove(request.runsIn(shard), shard);
            proven.ifPresent(all -> startBuild(file, shard, all, builders, tasks));
            return proven.isPresent();
          });
      if (toBuild.get() < unbuilt) {
        load.news.raise();
      }
      if (nothingMoreComing && !waiting.isEmpty()) {
        fail(waiting, PermacodeException.unavailable("It lost some of the load's pieces."));
        return;
      } else if (!waiting.isEmpty()) {
        machine.scheduler().await(change, Call.HOLD);
      }
    }
  }

  /** Small segments are built here and announced together, so one copy takes them all. */
  private void startBuild(
      StagingFile file,
      int shard,
      Candidates.Proven proven,
      WorkQueue builders,
      List<CompletableFuture<Boolean>> tasks) {
    if (proven.slices().stream().mapToLong(slice -> slice.count).sum() <= FEW_STRINGS) {
      build(file, shard, new CandidateMerge(load.candidates, proven, shards.spec));
      return;
    }
    tasks.add(
        builders.submit(
            () -> {
              if (!cancelled.isDone()) {
                CandidateMerge merge = new CandidateMerge(load.candidates, proven, shards.spec);
                machine.merge(merge.peakBytes(), () -> build(file, shard, merge));
              }
              load.news.raise();
              return true;
            }));
  }

  private void build(StagingFile file, int shard, CandidateMerge merge) {
    try {
      if (!cancelled.isDone()) {
        StagedSegment segment = merge.stage(file, file.newSegment(shard));
        written.put(shard, segment);
        toBuild.decrementAndGet();
      }
    } catch (RuntimeException e) {
      if (e instanceof PermacodeException damage && damage.kind() == Kind.DAMAGED) {
        load.candidates.forget(request.runsIn(shard), shard);
      }
      fail(List.of(shard), e);
    }
  }

  private void startCopies(
      StagingFile file,
      int server,
      List<Integer> wanted,
      Consumer<SegmentCopies> putOff,
      List<CompletableFuture<Boolean>> tasks) {
    int lanes = Math.min(wanted.size(), Math.ceilDiv(machine.workers(), 8));
    for (int lane = 0; lane < lanes; lane++) {
      List<Integer> own = new ArrayList<>();
      for (int i = lane; i < wanted.size(); i += lanes) {
        own.add(wanted.get(i));
      }
      tasks.add(machine.scheduler().fork(() -> copy(server, file.newCopies(own), putOff)));
    }
  }

  private boolean copy(int server, SegmentCopies copies, Consumer<SegmentCopies> putOff) {
    Consumer<Reply.Extent> store =
        extent -> copies.add(extent).ifPresent(segment -> written.put(segment.shard(), segment));
    machine.copying().openLane();
    try {
      while (!copies.wantedShards().isEmpty() && !cancelled.isDone()) {
        boolean nothingMoreComing = load.isClosed();
        Catch brought =
            machine.copying().fetch(most -> ask(server, copyRequest(copies, most), store));
        if (brought == Catch.NOTHING && nothingMoreComing) {
          return true;
        }
        putOff.accept(copies);
      }
    } catch (RuntimeException e) {
      fail(copies.wantedShards(), e);
    } finally {
      machine.copying().closeLane();
    }
    return true;
  }

  private Catch ask(int server, NodeRequest.Copy request, Consumer<Reply.Extent> store) {
    if (isSkipped(server)) {
      throw Call.late(machine.membership().topology().member(server).address());
    }
    Call<Reply.Extents> call = machine.membership().call(server, request);
    awaitAnswer(server, call);
    if (cancelled.isDone()) {
      call.cancel();
      return Catch.NOTHING;
    }
    Reply.Extents reply = call.result();
    reply.extents().forEach(store);
    extentsCopied.addAndGet(reply.extents().size());
    if (!reply.extents().isEmpty()) {
      return Catch.SOME;
    }
    return reply.withheld() ? Catch.TOO_LARGE : Catch.NOTHING;
  }

  private boolean isSkipped(int server) {
    return skipsTheSilent && machine.membership().isCutOffFrom(server);
  }

  private void awaitAnswer(int server, Call<?> call) {
    CompletableFuture<?> over = CompletableFuture.anyOf(call.future(), cancelled);
    while (!machine.scheduler().await(over, OVERDUE)
        && call.age().compareTo(COPY_PATIENCE) < 0
        && !isSkipped(server)) {
      machine.membership().links.suspect(machine.membership().topology(), server);
    }
  }

  private NodeRequest.Copy copyRequest(SegmentCopies copies, int maxBytes) {
    return new NodeRequest.Copy(
        shards.spec.id(),
        id,
        copies.wantedShards().stream().mapToInt(Integer::intValue).toArray(),
        copies.wantedExtents(),
        maxBytes);
  }

  private void fail(List<Integer> given, Throwable cause) {
    if (!(cause instanceof PermacodeException)) {
      LOG.log(Level.ERROR, "Staging failed.", cause);
    }
    if (!diskFull) {
      trouble = String.valueOf(cause.getMessage());
      diskFull = cause instanceof PermacodeException e && e.kind() == Kind.DISK_FULL;
      if (diskFull) {
        machine.lastLoad().noteNoRoom(id.attempt());
      }
    }
    failed.addAll(given);
    load.news.raise();
  }
}
