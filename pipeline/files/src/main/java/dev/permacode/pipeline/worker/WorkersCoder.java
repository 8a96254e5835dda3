package dev.permacode.pipeline.worker;

import dev.permacode.client.Crew;
import dev.permacode.client.Load;
import dev.permacode.client.Receipt;
import dev.permacode.client.Snapshot;
import dev.permacode.client.Ticket;
import dev.permacode.core.env.Spool;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.ValueKind;
import dev.permacode.core.wire.Codec;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.manifest.Origin;
import dev.permacode.pipeline.output.Output;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.tasks.Coder;
import dev.permacode.pipeline.tasks.Task;
import dev.permacode.pipeline.worker.Dispatch.Answer;
import dev.permacode.pipeline.worker.WorkerReply.Delivered;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Has workers move a task's rows, a batch of files at a time. In a load they are its crew. */
final class WorkersCoder implements Coder {
  /**
   * Each batch sends its own strings to every shard, so small ones cost more than they even out.
   */
  private static final long LEAST_BATCH_BYTES = 512 << 20;

  /** What opening a file costs, as so many bytes of it. */
  private static final long BYTES_FOR_A_FILE = 256 << 10;

  /** With the batch's invalid rows. */
  private record Finished(WorkerReply.Written reply, List<Supplier<byte[]>> invalidRows) {}

  private final Team team;
  private final Work work;
  private final Task.Means means;
  private final List<Column> files;
  private final List<Batch.Subject> targets;

  /** The files of each batch. */
  private final List<List<Integer>> batches;

  /** Several dictionaries' loads may call on their crews at once. */
  private final Lock delivering = new ReentrantLock();

  private Map<String, Load> loads = Map.of();
  private List<ValueKind> kinds;
  private List<List<RowCounts>> countsOfBatches = List.of();

  /** It is replaced whole, so that every list of receipts covers all of the input. */
  private volatile Map<Integer, Answer<Delivered>> delivered = Map.of();

  WorkersCoder(Team team, Work work, Task.Means means) {
    this.team = team;
    this.work = work;
    this.means = means;
    files = work.columns().getFirst();
    targets = Batch.Subject.of(work.targets());
    kinds = Collections.nCopies(targets.size(), ValueKind.BYTES);
    batches =
        cut(
            IntStream.range(0, files.size()).mapToLong(this::weightOf).toArray(),
            team.members.size());
  }

  private long weightOf(int file) {
    return files.get(file).source().sizeBytes() + BYTES_FOR_A_FILE;
  }

  /** Batches shrink towards the end, so that the workers finish together. */
  static List<List<Integer>> cut(long[] weights, int workers) {
    long left = LongStream.of(weights).sum();
    long least = Math.min(LEAST_BATCH_BYTES, left / workers);
    List<List<Integer>> batches = new ArrayList<>();
    for (int file = 0; file < weights.length; ) {
      List<Integer> batch = new ArrayList<>();
      long room = Math.max(least, left / (2L * workers));
      do {
        room -= weights[file];
        left -= weights[file];
        batch.add(file++);
      } while (file < weights.length
          && room > weights[file] / 2
          && batch.size() < LEAST_BATCH_BYTES / BYTES_FOR_A_FILE);
      batches.add(batch);
    }
    return batches;
  }

  private Batch batch(int number) {
    return new Batch(
        number,
        batches.get(number).stream().map(file -> Batch.File.of(files.get(file).file())).toList(),
        targets,
        kinds,
        work.framing(),
        work.exact(),
        work.listsInvalid(),
        work.tables().isEmpty() ? null : work.tables().getFirst().layout());
  }

  private <R> Map<Integer, Answer<R>> dispatch(
      String label, IntPredicate chosen, Dispatch.Step<R> step)
      throws IOException, InterruptedException {
    List<Dispatch.Item> items = new ArrayList<>();
    for (int number : IntStream.range(0, batches.size()).filter(chosen).toArray()) {
      Answer<Delivered> read = delivered.get(number);
      items.add(
          new Dispatch.Item(
              number,
              batches.get(number).stream().mapToLong(this::weightOf).sum(),
              read == null ? null : read.worker()));
    }
    LongAdder done = new LongAdder();
    means.progress().show(label, done::sum, items.stream().mapToLong(Dispatch.Item::bytes).sum());
    return new Dispatch<>(team, items, step, done::add).run();
  }

  @Override
  public void read(Map<String, Load> begun) throws IOException, InterruptedException {
    loads = begun;
    kinds =
        targets.stream()
            .map(it -> Objects.requireNonNull(begun.get(it.dictionary())).rule().kind())
            .toList();
    deliver(_ -> true);
    countsOfBatches = delivered.values().stream().map(answer -> answer.value().counts()).toList();
  }

  private void deliver(IntPredicate chosen) throws IOException, InterruptedException {
    delivering.lockInterruptibly();
    try {
      Map<String, Ticket> tickets = tickets();
      Map<Integer, Answer<Delivered>> all = new TreeMap<>(delivered);
      all.putAll(
          dispatch(
              "Reading",
              chosen,
              (worker, number) -> worker.call(new WorkerRequest.Deliver(batch(number), tickets))));
      delivered = all;
    } finally {
      delivering.unlock();
    }
  }

  private Map<String, Ticket> tickets() {
    Map<String, Ticket> tickets = new TreeMap<>();
    loads.forEach((name, load) -> tickets.put(name, load.ticket()));
    return tickets;
  }

  @Override
  public Crew crewOf(String dictionary) {
    return new Crew() {
      @Override
      public List<Receipt> receipts() {
        return delivered.values().stream()
            .map(answer -> Objects.requireNonNull(answer.value().receipts().get(dictionary)))
            .toList();
      }

      @Override
      public void deliver(List<Receipt> astray, Ticket ticket) {
        List<Receipt> ofBatches = receipts();
        Set<Receipt> wanted = Set.copyOf(astray);
        Parallel.Pending<Crew> delivery =
            () -> {
              WorkersCoder.this.deliver(number -> wanted.contains(ofBatches.get(number)));
              return this;
            };
        var _ = delivery.getUnchecked();
      }
    };
  }

  @Override
  public @Nullable String writeCodes(Output out, List<Origin> origins)
      throws IOException, InterruptedException {
    Map<String, Ticket> tickets = tickets();
    return write(
        "Writing",
        out,
        origins,
        (batch, outputs) -> new WorkerRequest.WriteCodes(batch, tickets, outputs));
  }

  @Override
  public @Nullable String encode(
      Output out, List<Snapshot> snapshots, Reading reading, boolean missesAreNull)
      throws IOException, InterruptedException {
    kinds = snapshots.stream().map(it -> it.rule().kind()).toList();
    List<byte[]> rules = snapshots.stream().map(it -> Codec.encode(Rule.class, it.rule())).toList();
    return write(
        "Encoding",
        out,
        work.originsOf(snapshots),
        (batch, outputs) ->
            new WorkerRequest.Encode(batch, rules, reading, missesAreNull, outputs));
  }

  @Override
  public void decode(Output out, List<Snapshot> snapshots, boolean assumeSame)
      throws IOException, InterruptedException {
    var _ =
        write(
            "Decoding",
            out,
            work.originsOf(snapshots),
            (batch, outputs) -> new WorkerRequest.Decode(batch, assumeSame, outputs));
  }

  private @Nullable String write(
      String label,
      Output out,
      List<Origin> origins,
      BiFunction<Batch, WorkerRequest.Outputs, WorkerRequest<WorkerReply.Written>> request)
      throws IOException, InterruptedException {
    try (Spool spool = means.spoolForInvalidRows()) {
      Dispatch.Step<Finished> step =
          (worker, number) -> {
            var drafts =
                batches.get(number).stream()
                    .map(out::newDraft)
                    .map(WorkerRequest.DraftPlace::of)
                    .toList();
            var reply =
                worker.call(
                    request.apply(batch(number), new WorkerRequest.Outputs(origins, drafts)));
            List<Supplier<byte[]>> blocks = new ArrayList<>();
            while (blocks.size() < reply.invalidBlocks()) {
              blocks.add(
                  spool.keep(
                      worker
                          .call(new WorkerRequest.InvalidRows(reply.call(), blocks.size()))
                          .bytes()));
            }
            return new Finished(reply, blocks);
          };
      List<Finished> all =
          dispatch(label, _ -> true, step).values().stream().map(Answer::value).toList();
      countsOfBatches = all.stream().map(each -> each.reply.counts()).toList();
      String list =
          listInvalid(out, all.stream().flatMap(each -> each.invalidRows.stream()).toList());
      out.publish(
          origins.getFirst().mark(),
          origins.subList(1, origins.size()),
          all.stream().flatMap(each -> each.reply.drafts().stream()).toList());
      return list;
    }
  }

  private static @Nullable String listInvalid(Output out, List<Supplier<byte[]>> blocks) {
    return blocks.isEmpty()
        ? null
        : out.listInvalid(
            stream -> {
              for (Supplier<byte[]> block : blocks) {
                stream.write(block.get());
              }
            });
  }

  @Override
  public RowCounts countsOf(int target) {
    return countsOfBatches.stream()
        .map(counts -> counts.get(target))
        .reduce(RowCounts.NONE, RowCounts::plus);
  }

  @Override
  public void close() {
    team.close();
  }
}
