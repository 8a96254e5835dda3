package dev.permacode.pipeline.worker;

import dev.permacode.core.env.Spool;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.support.StepListener;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A job's files, cut into batches for a team. A batch's number is its portion's position. */
final class SharedFiles {
  final Team team;
  final List<Portion> portions;

  private final List<Column> files;
  private final StepListener progress;

  SharedFiles(Team team, List<Column> files, boolean bySections, StepListener progress) {
    this.team = team;
    this.files = files;
    this.progress = progress;
    portions =
        Portion.cut(
            IntStream.range(0, files.size()).mapToLong(file -> whole(file).bytes()).toArray(),
            files.stream()
                .map(Column::input)
                .mapToInt(it -> (bySections && it.rowsBefore(0).isPresent()) ? it.sections() : 1)
                .toArray(),
            team.members.size());
  }

  Portion whole(int file) {
    return new Portion(
        List.of(file), null, files.get(file).source().sizeBytes() + Portion.BYTES_FOR_A_FILE);
  }

  List<Batch.File> filesOf(Portion portion) {
    return portion.files().stream().map(file -> Batch.File.of(files.get(file).file())).toList();
  }

  <R> Map<Integer, Dispatch.Answer<R>> dispatch(
      String label, List<Dispatch.Item> items, Dispatch.Step<R> step)
      throws IOException, InterruptedException {
    LongAdder done = new LongAdder();
    progress.show(label, done::sum, items.stream().mapToLong(Dispatch.Item::bytes).sum());
    return new Dispatch<>(team, items, step, done::add).run();
  }

  /** Has each batch read, and returns all the blocks that the workers have made of them. */
  List<Supplier<byte[]>> gather(
      Spool spool, Function<List<Batch.File>, WorkerRequest<WorkerReply.Kept>> request)
      throws IOException, InterruptedException {
    List<Dispatch.Item> items =
        IntStream.range(0, portions.size())
            .mapToObj(number -> new Dispatch.Item(number, portions.get(number).bytes(), null))
            .toList();
    Dispatch.Step<List<Supplier<byte[]>>> step =
        (worker, number) ->
            worker.fetch(worker.call(request.apply(filesOf(portions.get(number)))), spool);
    return dispatch("Reading", items, step).values().stream()
        .flatMap(answer -> answer.value().stream())
        .toList();
  }
}
