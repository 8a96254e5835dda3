package dev.permacode.cli.rehearsal;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.security.PortSecurity;
import dev.permacode.server.Node;
import dev.permacode.server.priority.Compilers;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Runs a script once, soon after the process has started, if its cluster is large enough to gain by
 * that. The first real load ends it, and so does the end of the process.
 */
public final class Rehearsal implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Rehearsal.class.getName());

  /** Smaller clusters' loads are too short for a rehearsal's 60 core-seconds to pay. */
  private static final int LEAST_NODES = 8;

  private static final long LEAST_BYTES_OF_A_NODE = 256 << 20;

  /** The made-up cluster takes up to a third of this. */
  private static final long LEAST_HEAP_BYTES = 768 << 20;

  private static final long LARGEST_HEAP_TO_COLLECT = 3L << 30;

  /** Time for the other nodes to join, and for a large cache to fill. */
  private static final Duration LATEST_FOR_A_NODE = Duration.ofMinutes(30);

  /** Each of its looks is a question to the leader. */
  private static final Duration LATEST_FOR_A_WORKER = Duration.ofMinutes(1);

  /** After one, the first day's hours still spend a tenth of their time on compiling. */
  private static final int ROUNDS_OF_A_NODE = 2;

  private static final Duration WAIT_FOR_COMPILERS = Duration.ofSeconds(2);
  private static final Duration LOOK_FOR_WORK_EVERY = Duration.ofMillis(20);
  private static final Duration FIRST_PAUSE = Duration.ofMillis(250);
  private static final Duration LONGEST_CLEARING_AWAY = Duration.ofSeconds(5);

  /** What is rehearsed. An interrupt must end it. */
  interface Script {
    void play(MadeUpCluster cluster) throws IOException;

    /**
     * Plays one small load more, after a collection. The JVM checks each compiled method at its
     * first call after one, which cost a first hour 35 ms.
     */
    default void playEncore(MadeUpCluster cluster) {}

    /** It must be of the class that real work has, or the compiler throws its code away then. */
    default Scheduler schedulerOn(Executor threads) {
      return new SystemScheduler(threads);
    }
  }

  private final Scheduler scheduler = new SystemScheduler();
  private final Thread director;

  public static Rehearsal ofNode(Node node, PortSecurity security) {
    return new Rehearsal(
        security,
        LATEST_FOR_A_NODE,
        () -> node.unready().isEmpty() && isLarge(node.clusterSize(), node.storedBytes()),
        node::hasMetALoad,
        new NodeScript(ROUNDS_OF_A_NODE, node::connectToNeighbours));
  }

  /** {@code status} may fail, and {@code hasWorked} says whether any job has come yet. */
  public static Rehearsal ofWorker(
      Supplier<ClusterStatus> status,
      BooleanSupplier hasWorked,
      PortSecurity security,
      WorkerScript script) {
    return new Rehearsal(security, LATEST_FOR_A_WORKER, () -> isLarge(status), hasWorked, script);
  }

  Rehearsal(
      PortSecurity security,
      Duration latest,
      BooleanSupplier isDue,
      BooleanSupplier hasRealWork,
      Script script) {
    this.director =
        Thread.ofPlatform()
            .daemon()
            .name("rehearsal")
            .unstarted(
                () -> {
                  if (awaitStart(latest, isDue, hasRealWork)) {
                    direct(security, hasRealWork, script);
                  }
                });
    if (Runtime.getRuntime().maxMemory() >= LEAST_HEAP_BYTES
        && !System.getProperty("permacode.rehearsal", "").equals("off")) {
      director.start();
    }
  }

  private static boolean isLarge(Supplier<ClusterStatus> status) {
    try {
      List<ClusterStatus.NodeStatus> nodes = status.get().nodes();
      return nodes.stream().anyMatch(node -> isLarge(nodes.size(), node.bytes()));
    } catch (PermacodeException notYet) {
      return false;
    }
  }

  private static boolean isLarge(int nodes, long bytesOfANode) {
    return nodes >= LEAST_NODES || bytesOfANode >= LEAST_BYTES_OF_A_NODE;
  }

  private boolean awaitStart(Duration latest, BooleanSupplier isDue, BooleanSupplier hasRealWork) {
    long startNanos = scheduler.nanoTime();
    try {
      while (!hasRealWork.getAsBoolean() && scheduler.since(startNanos).compareTo(latest) < 0) {
        if (isDue.getAsBoolean()) {
          return true;
        }
        Thread.sleep(FIRST_PAUSE.plus(scheduler.since(startNanos).dividedBy(8)));
      }
    } catch (InterruptedException processEnds) {
      // There is nothing to clear away yet.
    }
    return false;
  }

  private void direct(PortSecurity security, BooleanSupplier hasRealWork, Script script) {
    long startNanos = scheduler.nanoTime();
    FutureTask<Boolean> play =
        new FutureTask<>(
            () -> {
              try (MadeUpCluster cluster =
                  new MadeUpCluster(
                      script.schedulerOn(new UnloggedThreads()), security, WAIT_FOR_COMPILERS)) {
                script.play(cluster);
                collectGarbage();
                script.playEncore(cluster);
                return true;
              }
            });
    Thread actor = Thread.ofPlatform().daemon().name("rehearsal").start(play);
    try {
      while (!actor.join(LOOK_FOR_WORK_EVERY)) {
        if (hasRealWork.getAsBoolean()) {
          LOG.log(Level.INFO, "A load has come, so the rehearsal ends.");
          return;
        }
      }
      var _ = play.get();
      Compilers.ofThisProcess().giveWayOnFewCores();
      LOG.log(
          Level.INFO,
          "Rehearsed for %d s, so the first load will find its code compiled."
              .formatted(scheduler.since(startNanos).toSeconds()));
    } catch (ExecutionException e) {
      LOG.log(
          Level.INFO, "The rehearsal failed, so the first loads will be slower. " + e.getCause());
    } catch (InterruptedException processEnds) {
      // The actor is told below.
    } finally {
      actor.interrupt();
      awaitEnd(actor);
    }
  }

  /** Or the first load would do it. A larger heap has room, and its pause could end a lease. */
  private static void collectGarbage() {
    if (Runtime.getRuntime().maxMemory() <= LARGEST_HEAP_TO_COLLECT) {
      System.gc();
    }
  }

  /** For long enough that a script can delete its scratch files, even if the process is ending. */
  private void awaitEnd(Thread thread) {
    Deadline patience = new Deadline(scheduler, LONGEST_CLEARING_AWAY);
    boolean interrupted = false;
    while (thread.isAlive() && !patience.passed()) {
      try {
        var _ = thread.join(patience.left());
      } catch (InterruptedException processEnds) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    director.interrupt();
    awaitEnd(director);
  }
}
