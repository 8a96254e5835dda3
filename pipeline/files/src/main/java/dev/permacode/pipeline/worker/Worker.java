package dev.permacode.pipeline.worker;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.FileErrors;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.protocol.CatalogClient;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.security.Caller;
import dev.permacode.core.security.PortSecurity;
import dev.permacode.net.NettyServer;
import dev.permacode.net.NettyTransport;
import dev.permacode.net.Service;
import dev.permacode.pipeline.support.IdleHeap;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.pipeline.tasks.Pipeline;
import dev.permacode.pipeline.worker.Messages.Call;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * A process that takes the cluster's work. It listens for jobs, and keeps itself on the leader's
 * list. While its spill folder hangs it leaves both, and while a root does, the jobs that use that.
 */
public final class Worker implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Worker.class.getName());

  /** Each has an equal share of the memory. */
  private static final int JOBS_AT_ONCE = 2;

  private static final Duration ABANDONED_AFTER = Duration.ofSeconds(15);

  /** With more, writers go through relays, and need few connections. */
  private static final int MOST_NODES_REACHED_DIRECTLY = 512;

  private static final int FINISHED_JOBS_KEPT = 64;
  private static final long ANNOUNCE_AGAIN_MILLIS = 2_000;

  /**
   * How a worker is set up.
   *
   * @param id the same after a restart, so that the list has it once
   * @param listen its port may be 0, for any that is free
   */
  public record Settings(
      String id,
      Address listen,
      PortSecurity security,
      List<Address> cluster,
      ClientOptions client,
      Roots roots,
      long memoryBytes) {}

  private final Settings settings;
  private final Level levelOfNews;
  private final Scheduler scheduler = new SystemScheduler();
  private final DiskProbe spillProbe;
  private final Map<String, DiskProbe> rootProbes = new HashMap<>();
  private final ScheduledExecutorService timers =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().daemon().name("worker-timer").factory());
  private final Map<Long, WorkerJob> jobs = new HashMap<>();

  /** The last jobs that ended here by themselves. A Join may have crossed their answers. */
  private final Deque<Long> finishedJobs = new ArrayDeque<>();

  private final KnownDictionaries known = new KnownDictionaries();
  private final IdleHeap heap;
  private final Pipeline pipeline;
  private final NettyTransport transport;
  private final NettyServer server;
  private final CatalogClient catalog;
  private final ReadyConnections connections;
  private String standing = "";
  private boolean hasWorked;

  public Worker(Settings settings, IdleHeap heap) {
    this(settings, heap, DiskProbe.ofSpillFolder(settings.client.spillFolder()), Level.INFO);
  }

  /** For a rehearsal, whose news would pass for that of the process's real worker. */
  public static Worker unlogged(Settings settings) {
    DiskProbe probe = DiskProbe.ofSpillFolder(settings.client.spillFolder());
    return new Worker(settings, new IdleHeap(), probe, Level.TRACE);
  }

  Worker(Settings settings, IdleHeap heap, DiskProbe spillProbe, Level levelOfNews) {
    this.levelOfNews = levelOfNews;
    this.spillProbe = spillProbe;
    settings
        .roots
        .localNames()
        .forEach(root -> rootProbes.put(root, DiskProbe.ofRoot(Path.of(root))));
    this.heap = heap;
    this.settings = settings;
    pipeline =
        new Pipeline(
            settings.memoryBytes,
            ((settings.memoryBytes >> 20) / JOBS_AT_ONCE) << 20,
            settings.client.spillFolder());
    transport =
        NettyTransport.forCores(
            scheduler.parallelism(), settings.security.credential().orElse(null));
    catalog = new CatalogClient(scheduler, transport, settings.cluster);
    server =
        transport.listen(
            settings.listen,
            settings.security,
            Service.whole(this::handle),
            settings.memoryBytes / 8);
    timers.execute(this::announce);
    connections =
        new ReadyConnections(
            transport,
            MOST_NODES_REACHED_DIRECTLY,
            () -> clusterStatus().nodes().stream().map(ClusterStatus.NodeStatus::address).toList());
    var _ = timers.scheduleWithFixedDelay(this::endAbandoned, 5, 5, TimeUnit.SECONDS);
  }

  Address address() {
    return server.address();
  }

  private void announce() {
    String now =
        "Taking the cluster's work at %s, under %s."
            .formatted(server.address(), settings.roots.names());
    long nextMillis = ANNOUNCE_AGAIN_MILLIS;
    try {
      spillProbe.refuseIfHung();
      nextMillis =
          catalog
              .call(
                  new CatalogRequest.Announce(
                      settings.id,
                      server.address(),
                      settings.roots.names(),
                      settings.roots.namesForBackups()),
                  ABANDONED_AFTER)
              .nextMillis();
    } catch (PermacodeException e) {
      now = "The cluster has not heard from this worker. " + e.getMessage();
    }
    if (!now.equals(standing)) {
      LOG.log(levelOfNews, now);
    }
    standing = now;
    var _ = timers.schedule(this::announce, nextMillis, TimeUnit.MILLISECONDS);
  }

  private CompletableFuture<byte[]> handle(Caller caller, byte[] message) {
    return CompletableFuture.supplyAsync(
        () -> Messages.encode(answerOrFail(caller, message)), scheduler::execute);
  }

  private WorkerReply answerOrFail(Caller caller, byte[] message) {
    try {

      Call call = Messages.decode(Call.class, message);
      call.request().checkAgainst(caller.role(), caller.limits());
      return answer(call, caller);
    } catch (PermacodeException e) {
      return new WorkerReply.Failure(e.kind(), e.getMessage(), e.getCause() instanceof IOException);
    } catch (UsageException e) {
      return new WorkerReply.Failure(Kind.INVALID, String.valueOf(e.getMessage()));
    } catch (IOException e) {
      return new WorkerReply.Failure(Kind.UNAVAILABLE, FileErrors.reason(e) + ".");
    } catch (UncheckedIOException e) {
      return new WorkerReply.Failure(
          Kind.UNAVAILABLE, FileErrors.reason(Objects.requireNonNull(e.getCause())) + ".");
    } catch (InterruptedException e) {
      return new WorkerReply.Failure(Kind.UNAVAILABLE, "Its work was stopped.");
    } catch (RuntimeException e) {
      LOG.log(Level.ERROR, "A request failed.", e);
      return new WorkerReply.Failure(Kind.INTERNAL, "It met a bug, which its log shows: " + e);
    }
  }

  private WorkerReply answer(Call call, Caller caller) throws IOException, InterruptedException {
    if (!settings.id.equals(call.worker())) {
      throw PermacodeException.unavailable("Another worker has its address now.");
    }
    return switch (call.request()) {
      case WorkerRequest.Join join when join.wantsPlace() -> join(call, join.timeout(), caller);
      case WorkerRequest.Join _ -> {
        end(call.job());
        yield new WorkerReply.Joined(false, 0);
      }
      // These two read no rows, and so need no place.
      case WorkerRequest.ChooseOwn choose -> OwnPart.choose(choose.part(), guardFor(call, caller));
      case WorkerRequest.FailOwn fail -> OwnPart.noteFailure(fail.part(), guardFor(call, caller));
      case WorkerRequest.End _ -> {
        end(call.job());
        yield new WorkerReply.Done();
      }
      case WorkerRequest.FinishOwn _ -> {
        WorkerReply outcome = jobOf(call).answer(call);
        noteFinished(call.job());
        end(call.job());
        yield outcome;
      }
      default -> jobOf(call).answer(call);
    };
  }

  private synchronized void noteFinished(long id) {
    finishedJobs.add(id);
    if (finishedJobs.size() > FINISHED_JOBS_KEPT) {
      finishedJobs.remove();
    }
  }

  private Guard guardFor(Call call, Caller caller) {
    return settings.roots.guardFor(caller.limits(), call.umask());
  }

  private synchronized WorkerReply join(Call call, Duration timeout, Caller caller) {
    long id = call.job();
    if (finishedJobs.contains(id)) {
      return new WorkerReply.Joined(true, 0);
    }
    spillProbe.check();
    if (!jobs.containsKey(id) && jobs.size() < JOBS_AT_ONCE) {
      Guard guard = guardFor(call, caller);
      ClientOptions options = pipeline.limit(settings.client).withTimeout(timeout);
      WatchedTransport activity = new WatchedTransport(transport, guard.waits);
      Permacode client = Permacode.connect(activity, settings.cluster, options);
      hasWorked = true;
      jobs.put(id, new WorkerJob(client, activity, known, pipeline, guard, caller));
    }
    WorkerJob job = jobs.get(id);
    if (job == null) {
      return new WorkerReply.Joined(false, 0);
    }
    job.roots.usedRoots.stream()
        .map(rootProbes::get)
        .filter(Objects::nonNull)
        .forEach(DiskProbe::check);
    job.heardNanos = scheduler.nanoTime();
    return new WorkerReply.Joined(true, job.activity.count());
  }

  private synchronized WorkerJob jobOf(Call call) {
    WorkerJob job = jobs.get(call.job());
    if (job == null) {
      throw PermacodeException.unavailable(
          "It has restarted, or has not heard from this command for too long.");
    }
    job.heardNanos = scheduler.nanoTime();
    return job;
  }

  private void end(long id) {
    WorkerJob job;
    synchronized (this) {
      job = jobs.remove(id);
    }
    if (job != null) {
      job.close();
    }
    if (isIdle()) {
      // Not before the answer has left, since a collection stops every thread.
      var _ = timers.schedule(heap::tidy, 50, TimeUnit.MILLISECONDS);
    }
  }

  public synchronized boolean hasWorked() {
    return hasWorked;
  }

  /** It doesn't wake a resting cluster. */
  public ClusterStatus clusterStatus() {
    return catalog.call(new CatalogRequest.Status(false), ABANDONED_AFTER);
  }

  public synchronized boolean isIdle() {
    return jobs.isEmpty();
  }

  private void endAbandoned() {
    silentFor(ABANDONED_AFTER).forEach(this::end);
  }

  private synchronized List<Long> silentFor(Duration time) {
    return jobs.entrySet().stream()
        .filter(job -> scheduler.since(job.getValue().heardNanos).compareTo(time) >= 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Its jobs' commands give its shares to other workers. */
  @Override
  public void close() {
    connections.close();
    server.close();
    silentFor(Duration.ZERO).forEach(this::end);
    timers.shutdownNow();
    transport.close();
  }
}
