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
import dev.permacode.formats.NewColumn;
import dev.permacode.pipeline.dataset.NamedMark;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.tasks.Coder;
import dev.permacode.pipeline.tasks.Task;
import dev.permacode.pipeline.worker.Dispatch.Answer;
import dev.permacode.pipeline.worker.WorkerReply.Delivered;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Has workers move a task's rows, a batch of files at a time. In a load they are its crew. */
final class WorkersCoder implements Coder {

  /** With the batch's invalid rows. */
  private record Finished(WorkerReply.Written reply, List<Supplier<byte[]>> invalidRows) {}

  private final SharedFiles shared;
  private final Work work;
  private final Task.Means means;

  private final List<Batch.Subject> targets;

  /** Those that are read, and then each file whole that was read by sections. */
  private final List<Portion> batches;

  /** Several dictionaries' loads may call on their crews at once. */
  private final Lock delivering = new ReentrantLock();

  private Map<String, Load> loads = Map.of();
  private List<ValueKind> kinds;
  private List<List<RowCounts>> countsOfBatches = List.of();

  /** It is replaced whole, so that every list of receipts covers all of the input. */
  private volatile Map<Integer, Answer<Delivered>> delivered = Map.of();

  WorkersCoder(Team team, Work work, Task.Means means) {

    this.work = work;
    this.means = means;

    targets = Batch.Subject.of(work.targets());
    kinds = Collections.nCopies(targets.size(), ValueKind.BYTES);
    // Values are too large to travel, so a file is decoded by one worker.
    boolean bySections = work.tables().stream().allMatch(table -> table.kind() == NewColumn.CODE);
    shared = new SharedFiles(team, work.columns().getFirst(), bySections, means.progress());
    Stream<Portion> split =
        shared.portions.stream()
            .filter(it -> it.sections() != null)
            .map(it -> shared.whole(it.files().getFirst()))
            .distinct();
    batches = Stream.concat(shared.portions.stream(), split).toList();
  }

  private boolean isRead(int number) {
    return number < shared.portions.size();
  }

  private boolean isWhole(int number) {
    return batches.get(number).sections() == null;
  }

  private Batch batch(int number) {
    return new Batch(
        number,
        shared.filesOf(batches.get(number)),
        batches.get(number).sections(),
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
      // A file that was split takes longest to write, so it goes first.
      items.add(
          isRead(number) ? items.size() : 0,
          new Dispatch.Item(
              number, batches.get(number).bytes(), read == null ? null : read.worker()));
    }
    return shared.dispatch(label, items, step);
  }

  @Override
  public void read(Map<String, Load> begun) throws IOException, InterruptedException {
    loads = begun;
    kinds =
        targets.stream()
            .map(it -> Objects.requireNonNull(begun.get(it.dictionary())).rule().kind())
            .toList();
    deliver(this::isRead);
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
              WorkersCoder.this.deliver(
                  number -> isRead(number) && wanted.contains(ofBatches.get(number)));
              return this;
            };
        var _ = delivery.getUnchecked();
      }
    };
  }

  @Override
  public @Nullable String writeCodes(Output out, List<NamedMark> origins)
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
      List<NamedMark> origins,
      BiFunction<Batch, WorkerRequest.Outputs, WorkerRequest<WorkerReply.Written>> request)
      throws IOException, InterruptedException {
    try (Spool spool = means.spoolForInvalidRows()) {
      Map<Integer, Answer<Finished>> sections =
          dispatch(
              label,
              number -> !isWhole(number),
              (worker, number) ->
                  finish(
                      worker,
                      request.apply(batch(number), new WorkerRequest.Outputs(origins, List.of())),
                      spool));
      Set<Integer> tried = ConcurrentHashMap.newKeySet();
      Dispatch.Step<Finished> step =
          (worker, number) -> {
            var outputs =
                new WorkerRequest.Outputs(
                    origins,
                    batches.get(number).files().stream()
                        .map(file -> out.newDraft(file, origins))
                        .map(WorkerRequest.DraftPlace::of)
                        .toList());
            // A second try reads the file again, and so needs no other worker.
            boolean assembles = !isRead(number) && tried.add(number);
            return finish(
                worker,
                assembles
                    ? new WorkerRequest.Assemble(batch(number), piecesOf(number, sections), outputs)
                    : request.apply(batch(number), outputs),
                spool);
          };
      Map<Integer, Answer<Finished>> all = new TreeMap<>(sections);
      all.putAll(dispatch(label, this::isWhole, step));

      List<Finished> read =
          all.values().stream().limit(shared.portions.size()).map(Answer::value).toList();
      countsOfBatches = read.stream().map(each -> each.reply.counts()).toList();
      String list =
          listInvalid(out, read.stream().flatMap(each -> each.invalidRows.stream()).toList());
      out.publish(
          origins.getFirst().mark(),
          origins.subList(1, origins.size()),
          all.entrySet().stream()
              .sorted(Comparator.comparing(each -> batches.get(each.getKey()).files().getFirst()))
              .flatMap(each -> each.getValue().value().reply.drafts().stream())
              .toList());
      return list;
    }
  }

  private static Finished finish(
      Team.Member worker, WorkerRequest<WorkerReply.Written> request, Spool spool)
      throws InterruptedException {
    WorkerReply.Written reply = worker.call(request);
    return new Finished(reply, worker.fetch(reply.invalidRows(), spool));
  }

  private List<WorkerRequest.Piece> piecesOf(int whole, Map<Integer, Answer<Finished>> sections) {
    return sections.entrySet().stream()
        .filter(each -> batches.get(each.getKey()).files().equals(batches.get(whole).files()))
        .map(Map.Entry::getValue)
        .map(answer -> new WorkerRequest.Piece(answer.worker().listed.id(), answer.value().reply))
        .toList();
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
    shared.team.close();
  }
}
