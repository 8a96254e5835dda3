package dev.permacode.cli.commands;

import static dev.permacode.cli.support.Words.counted;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.Times;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.values.Doubts;
import dev.permacode.core.values.Reading;
import dev.permacode.pipeline.files.Column;
import dev.permacode.pipeline.files.Encoding;
import dev.permacode.pipeline.files.Inputs;
import dev.permacode.pipeline.files.Job;
import dev.permacode.pipeline.files.Output;
import dev.permacode.pipeline.files.Part;
import dev.permacode.pipeline.files.PendingLoad;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.support.Progress;
import dev.permacode.pipeline.support.UsageException;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Give codes to a column's new strings, as one new version.")
final class LoadCommand extends FileCommand {
  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "Names the load, so that running it again commits nothing more.")
  @Nullable String givenId;

  @Option(names = "--part", paramLabel = "I/N", description = "Be writer I, from 0, of N.")
  @Nullable Part givenPart;

  @Option(names = "--split", description = "Read only this writer's share of the files.")
  boolean split;

  @Option(names = "--codes-only", description = "Write only the column of codes.")
  boolean codesOnly;

  @Mixin final ReadingOptions values = new ReadingOptions();

  record Report(
      String dictionary,
      String loadId,
      long version,
      long rows,
      long nulls,
      @JsonProperty("new") long added,
      long size,
      Map<String, Double> seconds,
      int strikes) {}

  private final Exit exit;
  private final long startNanos = System.nanoTime();
  private final Map<String, Double> seconds = new LinkedHashMap<>();
  private boolean commitAsked;

  LoadCommand(Exit exit) {
    this.exit = exit;
  }

  @Override
  void checkUsage() {
    super.checkUsage();
    UsageException.check(
        givenPart == null || givenId != null, "--part needs --id, the same for every writer.");
    UsageException.check(!split || givenPart != null, "--split needs --part I/N.");
    UsageException.check(
        !split || !paths.contains(Inputs.STANDARD_STREAM),
        "--split can't share out standard input.");
    if (codesOnly || output.isGiven()) {
      output.require();
    }
  }

  @Override
  void run(Permacode permacode) throws IOException, InterruptedException {
    try {
      print(load(permacode));
    } catch (PermacodeException e) {
      // Without the cluster's word, an earlier run of this id may be what committed.
      if (givenId != null && !commitAsked && e.kind() == Kind.UNAVAILABLE) {
        exit.loadMayCommit(givenId);
      }
      throw e;
    }
  }

  private LoadResult load(Permacode permacode) throws IOException, InterruptedException {
    Part part = Objects.requireNonNullElse(givenPart, Part.WHOLE);
    String id = givenId == null ? LoadOptions.defaults().id() : givenId;
    LoadOptions options = new LoadOptions(id, part.index(), part.count(), output.isGiven());
    Parallel.Pending<Dictionary> found = findDictionary(permacode);
    LoadResult result;
    try (Inputs inputs = findInputs(part.count() == 1 ? "stdin" : "stdin-" + part.index());
        PendingLoad pending = new PendingLoad(found, options)) {
      Reading reading = values.reading();
      Doubts doubts = pending.doubts(reading);
      output.checkApartFrom(inputs);
      List<Column> columns =
          pending.takingInput(
              () ->
                  Column.open(
                      split ? inputs.share(part) : inputs.files(),
                      inputs.files(),
                      column,
                      framing.toRead(() -> found.getUnchecked().reading(reading).kind(), doubts)));
      Dictionary dictionary = found.get();
      Job job = Job.load(dictionary, id, part);
      try (Output out =
              output.isGiven()
                  ? openForCodes(job, dictionary, inputs, columns, layout(codesOnly))
                  : null;
          Progress progress = new Progress()) {
        Load load = pending.get();
        seconds.put("prepare", Times.seconds(Times.since(startNanos)));
        Encoding encoding =
            new Encoding(
                columns,
                c -> c.inspection(dictionary.reading(reading), doubts, load.base()),
                load::newStream,
                progress);
        pending.takingInput(encoding::read);
        progress.show(part.count() == 1 ? "Committing" : "Waiting for all parts, and the commit");
        result = commit(load);
        result.phases().forEach((phase, time) -> seconds.put(phase, Times.seconds(time)));
        if (out != null) {
          long writeStart = System.nanoTime();
          encoding.write(out, result.version(), layout(codesOnly));
          seconds.put("write", Times.seconds(Times.since(writeStart)));
        }
      }
    }
    return result;
  }

  private LoadResult commit(Load load) throws InterruptedException {
    exit.loadMayCommit(load.id());
    commitAsked = true;
    try {
      LoadResult result = load.commit();
      exit.loadCommitted(load.id(), result.version());
      return result;
    } catch (PermacodeException e) {
      if (e.kind() == Kind.OUTCOME_UNKNOWN) {
        // Exit adds the advice, in the command line's terms.
        throw e.getCause() instanceof PermacodeException cause ? cause : e;
      }
      exit.loadRefused();
      throw e;
    }
  }

  private void print(LoadResult result) {
    double total = Times.seconds(Times.since(startNanos));
    seconds.put("total", total);
    printer.print(
        new Report(
            name,
            result.loadId(),
            result.version(),
            result.rows(),
            result.nulls(),
            result.added(),
            result.size(),
            seconds,
            result.strikes()),
        "Load %s is version %d of %s: %s, %,d null, %s, %,d in all (%.1f s)."
            .formatted(
                result.loadId(),
                result.version(),
                name,
                counted(result.rows(), "row"),
                result.nulls(),
                counted(result.added(), "new string"),
                result.size(),
                total));
  }
}
