package dev.permacode.pipeline.worker;

import dev.permacode.backup.Carrier;
import dev.permacode.client.Contribution;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.client.Receipt;
import dev.permacode.client.Snapshot;
import dev.permacode.client.Ticket;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.security.Caller;
import dev.permacode.core.values.Rule;
import dev.permacode.core.wire.Codec;
import dev.permacode.formats.NewColumn;
import dev.permacode.pipeline.columns.Pass;
import dev.permacode.pipeline.dataset.Draft;
import dev.permacode.pipeline.dataset.NamedMark;
import dev.permacode.pipeline.support.StepListener;
import dev.permacode.pipeline.tasks.Coder;
import dev.permacode.pipeline.tasks.LocalCoder;
import dev.permacode.pipeline.tasks.Pipeline;
import dev.permacode.pipeline.tasks.Target;
import dev.permacode.pipeline.tasks.Task;
import dev.permacode.pipeline.worker.Messages.Call;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What one worker does and holds for one command. */
final class WorkerJob implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(WorkerJob.class.getName());

  /** A batch that has been read, and its strings in each dictionary's load. */
  private record Share(Coder.Work work, LocalCoder coder, Map<String, Contribution> contributions) {
    void close() {
      contributions.values().forEach(Contribution::close);
      coder.close();
    }
  }

  volatile long heardNanos;
  final WatchedTransport activity;
  final Guard roots;

  private final Permacode client;
  private final KnownDictionaries known;
  private final Pipeline pipeline;
  private final Task.Means means;
  private final Caller caller;
  private final KeptBlocks blocks;
  private final Map<String, Dictionary> dictionaries = new ConcurrentHashMap<>();

  private final Map<String, Contribution> lastContributions = new ConcurrentHashMap<>();
  private final Map<WorkerRequest.Backup, Carrier> carriers = new ConcurrentHashMap<>();
  private final Map<Long, Thread> calls = new HashMap<>();

  /** By their batches' numbers. A call takes its own out, so no two use one at once. */
  private final Map<Integer, Share> shares = new HashMap<>();

  private final OwnPart ownPart = new OwnPart();
  private boolean isClosed;

  WorkerJob(
      Permacode client,
      WatchedTransport activity,
      KnownDictionaries known,
      Pipeline pipeline,
      Guard roots,
      Caller caller) {
    this.caller = caller;
    this.known = known;
    this.activity = activity;
    this.client = client;
    this.pipeline = pipeline;
    this.roots = roots;
    means = pipeline.means(StepListener.NONE, LocalCoder::new);
    blocks = new KeptBlocks(means.newSpool());
  }

  WorkerReply answer(Call call) throws IOException, InterruptedException {
    synchronized (this) {
      if (isClosed) {
        throw new InterruptedException();
      }
      calls.put(call.number(), Thread.currentThread());
    }
    try {
      return switch (call.request()) {
        case WorkerRequest.Deliver deliver -> deliver(deliver);
        case WorkerRequest.WriteCodes write -> writeCodes(write);
        case WorkerRequest.Encode encode -> encode(encode);
        case WorkerRequest.Decode decode -> decode(decode);
        case WorkerRequest.Assemble assemble -> assemble(assemble, call.job());
        case WorkerRequest.ReadBitmaps read -> WorkersBitmaps.read(read, roots, means, blocks);
        case WorkerRequest.ReadPairs read ->
            WorkersImport.read(read, open(read.batch(), NewColumn.CODE), blocks);
        case WorkerRequest.BackUp copy -> backUp(copy);
        case WorkerRequest.RewriteBackup old ->
            new WorkerReply.BackedUp(carrierOf(old.backup()).rewrite(old.run(), old.parts()));
        case WorkerRequest.Feed feed ->
            new WorkerReply.Fed(
                carrierOf(feed.backup())
                    .feed(feed.node(), Optional.ofNullable(feed.delivery()))
                    .orElse(null));
        case WorkerRequest.Fetch fetch -> blocks.get(fetch);
        case WorkerRequest.ReadOwn read ->
            ownPart.read(read, it -> known.open(client, it, caller), pipeline, roots);
        case WorkerRequest.FinishOwn _ -> ownPart.finish();
        case WorkerRequest.Cancel cancel -> cancel(cancel.call());
        case WorkerRequest.Join _,
            WorkerRequest.End _,
            WorkerRequest.ChooseOwn _,
            WorkerRequest.FailOwn _ ->
            throw new IllegalArgumentException();
      };
    } catch (RuntimeException e) {
      // An interrupt can look like a file that can't be read.
      synchronized (this) {
        throw isClosed ? PermacodeException.unavailable("Its work was stopped.") : e;
      }
    } finally {
      synchronized (this) {
        calls.remove(call.number());
      }
    }
  }

  private WorkerReply backUp(WorkerRequest.BackUp request) {
    return new WorkerReply.BackedUp(
        carrierOf(request.backup()).copy(request.run(), request.additions(), _ -> {}));
  }

  private Carrier carrierOf(WorkerRequest.Backup backup) {
    return carriers.computeIfAbsent(
        backup,
        _ -> {
          LOG.log(Level.INFO, "Carrying the strings of a backup.");
          return WorkersCarrier.open(backup, client.context(), roots, caller);
        });
  }

  private synchronized WorkerReply cancel(long call) {
    Optional.ofNullable(calls.get(call)).ifPresent(Thread::interrupt);
    return new WorkerReply.Done();
  }

  private WorkerReply deliver(WorkerRequest.Deliver request)
      throws IOException, InterruptedException {
    Share share = take(request.batch());
    try {
      WorkerReply reply =
          new WorkerReply.Delivered(
              deliver(share, request.tickets()), countsOf(share.work, share.coder));
      share = keep(request.batch(), share);
      return reply;
    } finally {
      if (share != null) {
        share.close();
      }
    }
  }

  private Share take(Batch batch) throws IOException, InterruptedException {
    synchronized (this) {
      Share kept = shares.remove(batch.number());
      if (kept != null) {
        return kept;
      }
    }
    Coder.Work work = open(batch, NewColumn.CODE);
    return new Share(work, new LocalCoder(work, means), new TreeMap<>());
  }

  /** Returns a share that is no longer wanted, if there is one. */
  private synchronized @Nullable Share keep(Batch batch, Share share) {
    return isClosed ? share : shares.put(batch.number(), share);
  }

  private Map<String, Receipt> deliver(Share share, Map<String, Ticket> tickets)
      throws IOException, InterruptedException {
    if (share.contributions.isEmpty()) {
      boolean wantsCodes = !share.work.tables().isEmpty();
      tickets.forEach(
          (name, ticket) -> share.contributions.put(name, contribute(name, ticket, wantsCodes)));
      share.coder.read(
          (name, origin) ->
              Objects.requireNonNull(share.contributions.get(name)).newStream(origin));
    }
    Map<String, Receipt> receipts = new TreeMap<>();
    share.contributions.forEach(
        (name, each) ->
            receipts.put(name, each.deliver(Objects.requireNonNull(tickets.get(name)))));
    return receipts;
  }

  /** A lost machine's batch is not to wait for that machine's node, as the batch before it did. */
  private Contribution contribute(String dictionary, Ticket ticket, boolean wantsCodes) {
    Contribution next =
        Objects.requireNonNull(dictionaries.get(dictionary)).contribute(ticket, wantsCodes);
    Optional.ofNullable(lastContributions.put(dictionary, next)).ifPresent(next::learnFrom);
    return next;
  }

  private WorkerReply writeCodes(WorkerRequest.WriteCodes request)
      throws IOException, InterruptedException {
    Share share = take(request.batch());
    try {
      if (share.contributions.isEmpty()) {
        var _ = deliver(share, request.tickets());
      }
      share.contributions.forEach(
          (name, each) -> {
            if (!each.fetchCodes(Objects.requireNonNull(request.tickets().get(name)))) {
              throw PermacodeException.invalid(
                  "The input has strings that the load did not commit, so it must have changed.");
            }
          });
      return writeCodes(request.batch(), share.work, share.coder, request.outputs());
    } finally {
      share.close();
    }
  }

  private WorkerReply encode(WorkerRequest.Encode request)
      throws IOException, InterruptedException {
    Coder.Work work = open(request.batch(), NewColumn.CODE);
    List<Snapshot> snapshots = new ArrayList<>();
    for (NamedMark origin : request.outputs().origins()) {
      Rule rule = Codec.decode(Rule.class, request.rules().get(snapshots.size()));
      snapshots.add(snapshotOf(origin).under(rule).reading(request.reading()));
    }
    try (LocalCoder coder = new LocalCoder(work, means)) {
      return coder.lookUp(
          snapshots,
          request.missesAreNull(),
          () -> writeCodes(request.batch(), work, coder, request.outputs()));
    }
  }

  private WorkerReply decode(WorkerRequest.Decode request)
      throws IOException, InterruptedException {
    Coder.Work work = open(request.batch(), NewColumn.VALUE);
    List<Snapshot> snapshots = request.outputs().origins().stream().map(this::snapshotOf).toList();
    try (LocalCoder coder = new LocalCoder(work, means);
        Drafts out = draftsOf(work, request.outputs())) {
      coder.decode(out, snapshots, request.assumeSame());
      return out.reply(countsOf(work, coder), WorkerReply.Kept.NOTHING);
    }
  }

  private Snapshot snapshotOf(NamedMark origin) {
    Snapshot snapshot =
        Objects.requireNonNull(dictionaries.get(origin.dictionary())).at(origin.mark().version());
    snapshot.checkMark(origin.mark(), "the command");
    return snapshot.onBehalfOf(caller.identity());
  }

  private WorkerReply writeCodes(
      Batch batch, Coder.Work work, LocalCoder coder, WorkerRequest.Outputs outputs)
      throws IOException, InterruptedException {
    Pass pass = coder.pass();
    WorkerReply.Kept invalidRows =
        pass.hasInvalid()
            ? blocks.keepWritten(out -> pass.listInvalid(work.tables().getFirst().layout(), out))
            : WorkerReply.Kept.NOTHING;
    if (batch.sections() != null) {
      List<WorkerReply.Kept> codes = SplitFile.keepCodes(pass, batch.sections(), blocks);
      int[] checksums = work.columns().getFirst().getFirst().source().seen();
      return new WorkerReply.Written(
          List.of(),
          codes,
          IntStream.of(checksums).boxed().toList(),
          countsOf(work, coder),
          invalidRows);
    }
    try (Drafts out = draftsOf(work, outputs)) {
      var _ = coder.writeCodes(out, outputs.origins());
      return out.reply(countsOf(work, coder), invalidRows);
    }
  }

  private WorkerReply assemble(WorkerRequest.Assemble request, long job)
      throws IOException, InterruptedException {
    Peers peers = new Peers(client, job);
    Coder.Work work = open(request.batch(), NewColumn.CODE);
    List<NamedMark> origins = request.outputs().origins();
    try (Drafts out = draftsOf(work, request.outputs())) {
      out.write(
          origins.getFirst().mark(),
          origins.subList(1, origins.size()),
          SplitFile.contentsOf(work.tables().getFirst(), request.pieces(), peers));
      return out.reply(List.of(), WorkerReply.Kept.NOTHING);
    }
  }

  private Drafts draftsOf(Coder.Work work, WorkerRequest.Outputs outputs) {
    List<Draft> drafts = outputs.drafts().stream().map(place -> place.under(roots)).toList();
    return new Drafts(drafts, work.columns().getFirst(), means.cores());
  }

  private Coder.Work open(Batch batch, NewColumn kind) throws IOException, InterruptedException {
    int ways = (int) batch.targets().stream().map(Batch.Subject::dictionary).distinct().count();
    List<Target> targets =
        batch.targets().stream()
            .map(
                it ->
                    it.in(
                        dictionaries.computeIfAbsent(
                            it.dictionary(),
                            _ -> known.open(client, it, caller).sharingMemory(ways))))
            .toList();
    LOG.log(
        Level.INFO, "Reading {0} files for {1}.", batch.files().size(), targets.getFirst().name());
    return batch.open(roots, targets, kind);
  }

  private static List<Coder.RowCounts> countsOf(Coder.Work work, Coder coder) {
    return IntStream.range(0, work.targets().size()).mapToObj(coder::countsOf).toList();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    calls.values().forEach(Thread::interrupt);
    ownPart.stop();
    shares.values().forEach(Share::close);
    shares.clear();
    blocks.close();
  }
}
