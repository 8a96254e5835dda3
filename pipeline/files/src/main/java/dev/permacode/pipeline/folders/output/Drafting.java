package dev.permacode.pipeline.folders.output;

import dev.permacode.core.env.Scheduler;
import dev.permacode.formats.SpareCores;
import dev.permacode.pipeline.dataset.Audiences;
import dev.permacode.pipeline.dataset.Draft;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.dataset.OutputPlan;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Writes a plan's files as drafts, which changes nothing that a reader sees. */
record Drafting(
    OutputPlan plan,
    Destinations destinations,
    Audiences audiences,
    LogWriter writer,
    Scheduler scheduler,
    SpareCores cores) {
  List<Draft.Written> writeAll(
      Supplier<List<String>> marks, Output.Contents contents, boolean isEarly) throws IOException {
    writer.expectDrafts(destinations.counts());
    Map<Integer, Draft> reserved = isEarly ? reserveDrafts() : Map.of();
    Draft.Written[] written = new Draft.Written[plan.files().size()];
    List<Integer> files = IntStream.range(0, written.length).boxed().toList();
    LogWriter.Step<Integer> writeDraft =
        file ->
            written[file] =
                Objects.requireNonNullElseGet(reserved.get(file), () -> newDraft(file))
                    .write(
                        file,
                        contents,
                        marks,
                        cores,
                        () ->
                            plan.fingerprintOf(file)
                                .map(OutputPlan.Fingerprint::ofContent)
                                .orElse(0L));
    writer.forEach(files, draftsAtOnce(), writeDraft);
    return List.of(written);
  }

  private Map<Integer, Draft> reserveDrafts() throws IOException {
    Map<Integer, Draft> reserved = new HashMap<>();
    for (int file = 0;
        file < plan.files().size() && !Thread.currentThread().isInterrupted();
        file++) {
      Location.ManyDrafts many = writer.manyDraftsIn(folderOf(file));
      if (many != null) {
        Draft draft = newDraft(file);
        many.reserve(draft.place(), draft.audience());
        reserved.put(file, draft);
      }
    }
    return reserved;
  }

  private OutputFolder folderOf(int file) {
    return destinations.at(destinations.belowOf(file)).folder();
  }

  Draft newDraft(int file) {
    OutputFolder folder = folderOf(file);
    return new Draft(
        folder.location().resolve(destinations.nameOf(file)),
        writer.nameDraft(folder),
        audiences.of(file),
        writer.flushes(),
        plan.fingerprintOf(file).map(OutputPlan.Fingerprint::isOfWholeFile).orElse(true),
        writer.manyDraftsIn(folder),
        null);
  }

  /** The time of a small file goes on waiting for its store. */
  private int draftsAtOnce() {
    int forCores = Math.max(2, scheduler.parallelism());
    return areSmall()
        ? Math.max(forCores, destinations.at("").folder().location().requestsAtOnce())
        : forCores;
  }

  private boolean areSmall() {
    return !Job.sumsUp(plan.job().command())
        && !plan.job().writesValues()
        && plan.files().stream()
            .flatMap(file -> file.from().stream())
            .allMatch(it -> it.source().isSmall());
  }
}
