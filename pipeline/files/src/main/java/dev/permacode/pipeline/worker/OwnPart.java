package dev.permacode.pipeline.worker;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.folders.input.Selection;
import dev.permacode.pipeline.folders.input.Unfinished;
import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.pipeline.folders.output.FolderOutlet;
import dev.permacode.pipeline.folders.output.OutputRequest;
import dev.permacode.pipeline.folders.output.Replays;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.support.StepListener;
import dev.permacode.pipeline.tasks.Coding;
import dev.permacode.pipeline.tasks.LoadTask;
import dev.permacode.pipeline.tasks.Pipeline;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A worker's part of a load of its own files. It commits only on the command's word. */
final class OwnPart implements LoadTask.Committer {
  private final CompletableFuture<Boolean> isRead = new CompletableFuture<>();
  private final CountDownLatch mayCommit = new CountDownLatch(1);
  private final CompletableFuture<LoadTask.Result> result = new CompletableFuture<>();
  private @Nullable Thread thread;
  private boolean isStopped;

  /** Whether a failure leaves the load's outcome open. */
  private volatile boolean isUnsettled;

  WorkerReply read(
      WorkerRequest.ReadOwn request,
      Function<Batch.Subject, Dictionary> dictionaries,
      Pipeline pipeline,
      Guard roots)
      throws IOException, InterruptedException {
    start(
        () -> {
          try {
            result.complete(load(request, dictionaries, pipeline, roots));
          } catch (IOException | InterruptedException | RuntimeException | Error e) {
            result.completeExceptionally(e);
          }
        });
    try {
      var _ = Parallel.resultOf(CompletableFuture.anyOf(isRead, result));
    } catch (PermacodeException e) {
      throw withoutAdvice(e);
    }
    return new WorkerReply.Done();
  }

  private synchronized void start(Runnable load) throws InterruptedException {
    if (isStopped || thread != null) {
      throw new InterruptedException();
    }
    thread = Thread.ofPlatform().daemon().name("own-part").start(load);
  }

  private LoadTask.Result load(
      WorkerRequest.ReadOwn request,
      Function<Batch.Subject, Dictionary> dictionaries,
      Pipeline pipeline,
      Guard roots)
      throws IOException, InterruptedException {
    List<WorkerRequest.OwnPath> own = meantHere(request, roots);
    List<Location> paths = pathsOf(own, roots);
    try (FolderOutlet outlet = beginOutput(request, request.part(), paths, roots)) {

      Selection files = selectionOf(request, own, paths);
      Coding coding =
          new Coding(
              outlet == null ? files : outlet.asReader(files),
              request.targets().stream().map(it -> it.in(dictionaries.apply(it))).toList(),
              request.reading(),
              request.framing(),
              request.asIs(),
              request.layout());
      try {
        return pipeline.run(
            new LoadTask(
                coding, request.loadId(), request.part(), false, request.terms(), outlet, this),
            StepListener.NONE);
      } catch (PermacodeException e) {
        if (outlet != null) {
          outlet.failedWith(e);
        }
        throw e;
      }
    }
  }

  static WorkerReply noteFailure(WorkerRequest.ReadOwn request, Guard roots) throws IOException {
    List<Location> paths = pathsOf(meantHere(request, roots), roots);
    try (var _ = beginOutput(request, Part.UNKNOWN, paths, roots)) {
      return new WorkerReply.Done();
    }
  }

  static WorkerReply choose(WorkerRequest.ReadOwn request, Guard roots) throws IOException {
    List<WorkerRequest.OwnPath> own = meantHere(request, roots);
    List<Location> paths = pathsOf(own, roots);
    Set<String> folders = new TreeSet<>();
    boolean isReplay = false;
    WorkerRequest.OwnOutput output = request.output();
    if (!paths.isEmpty() && output != null) {
      Location out = roots.locate(output.folder());
      String writer = Unfinished.writerOf(output.request().command(), out.real());
      boolean hasFinished = hasFinished(out, output.request());
      if (hasFinished || output.request().revision().number() > 1) {
        List<InputFile> files =
            selectionOf(request, own, paths).readBy(writer).valuesOrNone(request.part()).files();
        if (output.request().revision().number() > 1) {
          files.forEach(file -> folders.add(Manifest.folderOf(file.name())));
        }
        isReplay = hasFinished && Replays.hasAll(out, output.request(), files);
      }
    }
    return new WorkerReply.Chosen(own, folders, isReplay);
  }

  private static boolean hasFinished(Location out, OutputRequest request) {
    try {
      return Replays.hasFinished(out, request);
    } catch (IOException itsRunWillSayWhy) {
      return false;
    }
  }

  private static Selection selectionOf(
      WorkerRequest.ReadOwn request, List<WorkerRequest.OwnPath> own, List<Location> paths)
      throws IOException {
    return new Selection(paths, null, request.format(), request.hidden(), request.allowIncomplete())
        .spelled(own.stream().map(WorkerRequest.OwnPath::given).toList())
        .expanded();
  }

  private static List<WorkerRequest.OwnPath> meantHere(WorkerRequest.ReadOwn request, Guard roots)
      throws IOException {
    List<WorkerRequest.OwnPath> paths = new ArrayList<>();
    for (WorkerRequest.OwnPath path : request.paths()) {
      if (roots.isMeantHere(path)) {
        paths.add(path);
      }
    }
    return paths;
  }

  private static List<Location> pathsOf(List<WorkerRequest.OwnPath> own, Guard roots) {
    return own.stream().map(path -> roots.locate(path.given())).toList();
  }

  private static @Nullable FolderOutlet beginOutput(
      WorkerRequest.ReadOwn request, Part part, List<Location> paths, Guard roots) {
    WorkerRequest.OwnOutput output = request.output();
    try {
      return output == null
          ? null
          : FolderOutlet.begin(
              roots.locate(output.folder()),
              output.request().withPart(part),
              paths,
              new SystemScheduler());
    } catch (PermacodeException e) {
      // It has left no note, so the command must keep its own, as for a worker that is down.
      throw new PermacodeException(Kind.UNAVAILABLE, e.getMessage(), e);
    }
  }

  /**
   * The nodes search while the slowest worker reads, and while the command's word is on its way.
   */
  @Override
  public void expect(Load load) {
    isRead.complete(true);
    try {
      load.sendAhead();
    } catch (PermacodeException e) {
      throw withoutAdvice(e);
    }
  }

  @Override
  public void commit(String dictionary, String loadId, Parallel.Pending<Long> commit)
      throws IOException, InterruptedException {
    isRead.complete(true);
    mayCommit.await();
    boolean followsACommit = isUnsettled;
    isUnsettled = true;
    try {
      var _ = commit.get();
    } catch (PermacodeException e) {
      isUnsettled = followsACommit || e.kind() == Kind.OUTCOME_UNKNOWN;
      throw withoutAdvice(e);
    }
  }

  /** The command adds it, in its own terms. */
  private static PermacodeException withoutAdvice(PermacodeException e) {
    return e.kind() == Kind.OUTCOME_UNKNOWN && e.getCause() instanceof PermacodeException cause
        ? cause
        : e;
  }

  WorkerReply finish() throws IOException, InterruptedException {
    synchronized (this) {
      if (thread == null) {
        throw PermacodeException.unavailable("It has restarted, and lost the files it had read.");
      }
    }
    mayCommit.countDown();
    try {
      return new WorkerReply.Loaded(Parallel.resultOf(result));
    } catch (PermacodeException e) {
      if (isUnsettled) {
        throw e;
      }
      return new WorkerReply.NotLoaded(e.kind(), e.getMessage());
    }
  }

  synchronized void stop() {
    isStopped = true;
    if (thread != null) {
      thread.interrupt();
    }
  }
}
