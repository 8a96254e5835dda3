package dev.permacode.pipeline.worker;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.ClusterStatus.WorkerStatus;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.folders.input.Selection;
import dev.permacode.pipeline.folders.output.OutputRequest;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.tasks.Coding;
import dev.permacode.pipeline.tasks.LoadTask;
import dev.permacode.pipeline.tasks.Target;
import dev.permacode.pipeline.tasks.Task;
import dev.permacode.pipeline.worker.Team.Member;
import dev.permacode.store.Location;
import dev.permacode.store.Locations;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A load in which each worker is a part, with those of the PATHs that are under its roots, as its
 * own machine has them. Nobody can stand in for a worker, so all must take part.
 *
 * @param out null if no codes are wanted
 * @param requests what each part asks of its output folder
 */
public record OwnFilesLoad(
    Workers workers,
    int expected,
    Coding coding,
    String loadId,
    LoadTask.Terms terms,
    @Nullable Location out,
    Function<Part, OutputRequest> requests,
    CommandsNote note,
    LoadTask.Committer committer)
    implements Task<LoadTask.Result> {

  @Override
  public LoadTask.Result run(Means means) throws IOException, InterruptedException {
    // By id, so that a retry gives each worker the same part.
    List<WorkerStatus> listed =
        workers.listed().get().stream().sorted(Comparator.comparing(WorkerStatus::id)).toList();

    try (Team team = Team.ofAll(listed, workers.client())) {
      means.progress().show("Reading");
      try {
        Set<String> folders =
            gather(team, listed.isEmpty() ? Map.of() : partsOf(listed, List.of(), Set.of()));
        Map<WorkerStatus, WorkerRequest.ReadOwn> parts =
            partsOf(listed, Batch.Subject.of(coding.targets()), folders);
        try {
          var _ =
              onAll(team, worker -> worker.call(Objects.requireNonNull(parts.get(worker.listed))));
        } catch (PermacodeException e) {
          // A worker that refuses has judged whether readers are to miss this load.
          if (e.kind() != Kind.UNAVAILABLE) {
            note.withdraw();
          }
          throw e;
        }
        note.withdraw();
      } catch (PermacodeException e) {
        throw new PermacodeException(
            Kind.INVALID,
            e.getMessage() + " Every worker must take part, so this run committed nothing.",
            e);
      }
      List<LoadTask.Result> results = new ArrayList<>();

      means.progress().show("Committing and writing");
      AtomicReference<Parallel.Pending<Boolean>> newest = new AtomicReference<>();
      committer.commit(
          coding.targets().getFirst().name(),
          loadId,
          () -> {
            // The first part to finish shows the commit, so this goes on while the rest write.
            results.addAll(finish(team, () -> newest.set(startMeetingNewestVersions())));
            return results.getFirst().columns().getFirst().version();
          });
      try {
        var _ = Objects.requireNonNull(newest.get()).get();
      } catch (PermacodeException theLoadHasCommitted) {
        // The workers and their outputs remember it too.
      }
      return results.stream().reduce(OwnFilesLoad::sum).orElseThrow();
    }
  }

  /** The command begins no load, so only this checks and renews what it remembers. */
  private Parallel.Pending<Boolean> startMeetingNewestVersions() {
    return Parallel.start(
        () -> {
          for (Target target : coding.targets()) {
            var _ = target.dictionary().get().latest();
          }
          return true;
        });
  }

  private Map<WorkerStatus, WorkerRequest.ReadOwn> partsOf(
      List<WorkerStatus> listed, List<Batch.Subject> targets, Set<String> folders)
      throws IOException {
    // Only folders can be workers' own.
    Selection files = (Selection) coding.source();
    List<WorkerRequest.OwnPath> paths = new ArrayList<>();
    for (Location given : files.given()) {
      String text = Locations.fullName(given) + (files.onlyFolders().contains(given) ? "/" : "");
      paths.add(new WorkerRequest.OwnPath(text, given.real().toString()));
    }
    Map<WorkerStatus, WorkerRequest.ReadOwn> parts = new HashMap<>();
    for (WorkerStatus worker : listed) {
      Part part = new Part(parts.size(), listed.size());
      parts.put(
          worker,
          new WorkerRequest.ReadOwn(
              paths,
              files.format(),
              files.hidden(),
              files.allowIncomplete(),
              targets,
              coding.reading(),
              coding.framing(),
              coding.asIs(),
              coding.layout(),
              loadId,
              part,
              terms,
              out == null
                  ? null
                  : new WorkerRequest.OwnOutput(
                      Locations.fullName(out), requests.apply(part).withFoldersOfParts(folders))));
    }
    return parts;
  }

  /** Returns the folders that the parts of a restatement have files for. */
  private Set<String> gather(Team team, Map<WorkerStatus, WorkerRequest.ReadOwn> parts)
      throws IOException, InterruptedException {
    boolean isReplay = false;
    try {
      if (parts.size() != expected) {
        throw PermacodeException.invalid(
            "--expect-workers is %d, and the cluster lists %d. 'permacode status' shows which. Start those that are missing, or drain those that have gone."
                .formatted(expected, parts.size()));
      }
      Parallel.Pending<Boolean> newest = startMeetingNewestVersions();
      List<WorkerReply.Chosen> choices = shareOutPaths(team, parts);
      isReplay = choices.stream().allMatch(WorkerReply.Chosen::isReplay);
      if (isReplay) {
        note.withdraw();
      }
      var _ = newest.get();
      awaitPlaces(team);
      return choices.stream().flatMap(it -> it.folders().stream()).collect(Collectors.toSet());
    } catch (PermacodeException e) {
      // Or the folders' readers would not miss this load.
      Parallel.forEach(
          isReplay ? List.<Member>of() : team.members,
          worker -> noteFailure(team, worker, Objects.requireNonNull(parts.get(worker.listed))));
      throw e;
    }
  }

  private static List<WorkerReply.Chosen> shareOutPaths(
      Team team, Map<WorkerStatus, WorkerRequest.ReadOwn> parts)
      throws IOException, InterruptedException {
    List<WorkerReply.Chosen> choices =
        onAll(
            team,
            worker ->
                worker.call(
                    new WorkerRequest.ChooseOwn(Objects.requireNonNull(parts.get(worker.listed)))));
    Set<WorkerRequest.OwnPath> unread =
        new LinkedHashSet<>(parts.values().iterator().next().paths());
    for (int i = 0; i < choices.size(); i++) {
      if (choices.get(i).paths().isEmpty()) {
        throw team.members.get(i).named(Kind.INVALID, "No PATH is under a --root of its.");
      }
      choices.get(i).paths().forEach(unread::remove);
    }
    for (WorkerRequest.OwnPath path : unread) {
      throw PermacodeException.invalid(path.given() + " is under no worker's --root.");
    }
    return choices;
  }

  /** A worker that can't is passed over, since the load's own failure is the one to report. */
  private static void noteFailure(Team team, Member worker, WorkerRequest.ReadOwn part)
      throws InterruptedException {
    while (!worker.answers() && worker.mayAnswer()) {
      team.awaitNews();
    }
    if (worker.answers()) {
      long startNanos = System.nanoTime();
      Future<?> noted = team.start(() -> worker.call(new WorkerRequest.FailOwn(part)));
      while (!noted.isDone() && worker.answers() && !worker.isStuckSince(startNanos)) {
        team.awaitNews();
      }
    }
  }

  /** Workers that are busy with other jobs are waited for, however long those take. */
  private static void awaitPlaces(Team team) throws InterruptedException {
    while (!team.hasEveryPlace()) {
      for (Member worker : team.members) {
        if (worker.trouble() != null || worker.silence().compareTo(team.timeout) > 0) {
          throw worker.whyNotReady();
        }
      }
      team.awaitNews();
    }
  }

  /**
   * A load needs every part, so it certainly failed if all say so. Otherwise a failure leaves it
   * open.
   */
  private static List<LoadTask.Result> finish(Team team, Runnable onFirstLoaded)
      throws IOException, InterruptedException {
    List<WorkerReply.Outcome> outcomes;
    try {
      AtomicBoolean isFirst = new AtomicBoolean(true);
      outcomes =
          onAll(
              team,
              worker -> {
                WorkerReply.Outcome outcome = worker.call(new WorkerRequest.FinishOwn());
                if (outcome instanceof WorkerReply.Loaded && isFirst.getAndSet(false)) {
                  onFirstLoaded.run();
                }
                return outcome;
              });
    } catch (PermacodeException e) {
      throw new PermacodeException(Kind.OUTCOME_UNKNOWN, e.getMessage(), e);
    }
    boolean anyLoaded = outcomes.stream().anyMatch(WorkerReply.Loaded.class::isInstance);
    List<LoadTask.Result> results = new ArrayList<>();
    for (WorkerReply.Outcome outcome : outcomes) {
      switch (outcome) {
        case WorkerReply.Loaded loaded -> results.add(loaded.result());
        case WorkerReply.NotLoaded not ->
            throw team.members
                .get(results.size())
                .named(anyLoaded ? Kind.OUTCOME_UNKNOWN : not.kind(), not.message());
      }
    }
    return results;
  }

  /** It fails as soon as any worker does. */
  private static <R> List<R> onAll(Team team, Parallel.Mapping<Member, R> step)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Map<Member, Future<R>> calls = new LinkedHashMap<>();
    team.members.forEach(worker -> calls.put(worker, team.start(() -> step.apply(worker))));
    for (Map<Member, Future<R>> open = new HashMap<>(calls); !open.isEmpty(); ) {
      team.awaitNews();
      for (var call : Map.copyOf(open).entrySet()) {
        if (call.getValue().isDone()) {
          var _ = Parallel.resultOf(call.getValue());
          open.remove(call.getKey());
        } else if (call.getKey().silence().compareTo(team.timeout) > 0) {
          throw call.getKey().whyNotReady();
        } else if (call.getKey().isReady() && call.getKey().isStuckSince(startNanos)) {
          throw call.getKey().stuck();
        }
      }
    }
    return calls.values().stream().map(Future::resultNow).toList();
  }

  private static LoadTask.Result sum(LoadTask.Result one, LoadTask.Result other) {
    List<LoadTask.Counts> columns = new ArrayList<>();
    for (LoadTask.Counts a : one.columns()) {
      LoadTask.Counts b = other.columns().get(columns.size());
      columns.add(
          new LoadTask.Counts(
              a.dictionary(),
              a.column(),
              a.version(),
              a.rows() + b.rows(),
              a.nulls() + b.nulls(),
              a.added(),
              a.size(),
              a.invalid() + b.invalid()));
    }
    Map<String, Duration> phases = new LinkedHashMap<>(one.phases());
    other
        .phases()
        .forEach(
            (name, time) ->
                phases.merge(name, time, BinaryOperator.maxBy(Comparator.naturalOrder())));
    return new LoadTask.Result(
        one.loadId(),
        columns,
        Math.max(one.strikes(), other.strikes()),
        one.replayed() && other.replayed(),
        one.invalidList() == null ? other.invalidList() : one.invalidList(),
        phases);
  }
}
