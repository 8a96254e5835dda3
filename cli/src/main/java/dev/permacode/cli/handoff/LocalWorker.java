package dev.permacode.cli.handoff;

import dev.permacode.cli.handoff.Wire.Kind;
import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.Invocation;
import dev.permacode.cli.support.Terminal;
import dev.permacode.cli.support.Times;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.pipeline.support.IdleHeap;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Locations;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToIntBiFunction;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the commands that its own user's {@link Front}s hand over. It takes one at a time, so each
 * has all of the memory and the umask to itself, and none waits for another that waits for it.
 */
public final class LocalWorker implements Closeable {
  private static final Logger LOG = Logger.getLogger(LocalWorker.class.getName());

  /** How long a worker that is told to stop lets its command go on. */
  private static final Duration TO_FINISH = Duration.ofSeconds(20);

  /** The launcher turns into the front a moment after its offer. */
  private static final int LOOKS_FOR_JAVA = 100;

  private static final long NANOS_BETWEEN_LOOKS = 200_000;

  private final Circumstances own = Circumstances.of("self");
  private final Map<String, String> traits = own.traits();
  private final Map<String, String> s3Settings = own.s3Settings();
  private final KeptConnections connections = new KeptConnections();
  private final IdleHeap heap;

  private final ToIntBiFunction<Invocation, Exit> commands;
  private final WorkerSocket socket;

  /** By their fronts' process ids, until those end. */
  private final Map<String, Call> calls = new ConcurrentHashMap<>();

  private int umask;
  private boolean isStopping;
  private volatile @Nullable Call current;
  private volatile boolean hasWorked;

  public LocalWorker(String socketPrefix, IdleHeap heap, ToIntBiFunction<Invocation, Exit> commands)
      throws IOException {
    if (!own.isComplete()) {
      throw PermacodeException.invalid("This system's /proc tells too little for a worker.");
    }
    this.heap = heap;
    this.commands = commands;
    umask = own.umask();
    socket = new WorkerSocket(socketPrefix);
  }

  public void start() {
    Thread.UncaughtExceptionHandler usual =
        Objects.requireNonNull(Thread.getDefaultUncaughtExceptionHandler());
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          Call call = current;
          if (call != null && failure instanceof Error error) {
            call.endWorker(error);
          }
          usual.uncaughtException(thread, failure);
        });
    Thread.ofPlatform().daemon().name("socket").start(this::acceptAll);
    Thread.ofPlatform().daemon().name("offers").start(this::watchOffers);
  }

  private void watchOffers() {
    try {
      socket.watchOffers(this::beginEarly);
    } catch (IOException | InterruptedException e) {
      LOG.info("Commands begin only once their own JVM has started: " + e);
    }
  }

  /** A front takes 50 ms to start. What is not begun now is offered again when it has. */
  private void beginEarly(String pid) {
    Path program = Path.of("/proc", pid, "exe");
    try {
      for (int look = 0; look < LOOKS_FOR_JAVA; look++) {
        if (Files.isSameFile(program, own.process().resolve("exe"))
            && !Circumstances.of(pid).environment().isEmpty()) {
          var _ = begin(pid);
          return;
        }
        LockSupport.parkNanos(NANOS_BETWEEN_LOOKS);
      }
    } catch (IOException | InvalidPathException obstacle) {
      // It is logged then.
    }
  }

  /** A client on the connections that its commands with this credential will use. */
  public Permacode connect(List<Address> cluster, ClientOptions options) {
    return connections.connect(cluster, options);
  }

  public boolean hasWorked() {
    return hasWorked;
  }

  public boolean isIdle() {
    return current == null;
  }

  private void acceptAll() {
    try (socket) {
      while (true) {
        Wire wire = socket.accept();
        Thread.ofPlatform().daemon().name("from-front").start(() -> serve(wire));
      }
    } catch (IOException e) {
      LOG.info("Taking no more commands" + (e instanceof ClosedChannelException ? "." : ": " + e));
    }
  }

  private void serve(Wire wire) {
    try {
      List<String> offer = List.of(wire.receive().text().split("\0", -1));
      String namespace = Files.readSymbolicLink(own.process().resolve("ns/pid")).toString();
      require(offer.getLast().equals(namespace), "it is in another container");
      begin(offer.getFirst()).caller.attach(wire);
    } catch (IOException | InvalidPathException obstacle) {
      LOG.info(
          "A command does its own work: "
              + Terminal.cell(String.valueOf(obstacle.getMessage()))
              + ".");
      try (wire) {
        wire.send(Kind.DECLINE, "");
      } catch (IOException frontEnded) {
        // Its command was never begun.
      }
    }
  }

  private synchronized Call begin(String pid) throws IOException {
    Call begun = calls.get(pid);
    if (begun != null) {
      return begun;
    }
    Call call = admit(Circumstances.of(pid));
    hasWorked = true;
    require(current == null && !isStopping, "the worker is busy");
    require(Files.deleteIfExists(socket.offerOf(pid)), "it has tired of waiting");
    calls.put(pid, call);
    current = call;
    socket.showBusy(true);
    call.thread.start();
    Thread.ofPlatform().daemon().name("from-front").start(() -> call.serve(pid));
    return call;
  }

  /** Fails unless the command would behave here as in a process of its own. */
  private Call admit(Circumstances front) throws IOException {
    requireSame(traits, front.traits());
    List<String> words = front.commandLine();
    int main = words.indexOf(Front.class.getName());
    require(main > 0 && main + 1 < words.size(), "its arguments can't be read");
    List<String> arguments = words.subList(main + 1, words.size());
    if (arguments.stream()
        .anyMatch(
            word ->
                word.contains(Locations.S3)
                    || Locations.namesATable(word.replaceFirst("^--out=", "")))) {
      requireSame(s3Settings, front.s3Settings());
    }
    Path folder = front.folder();
    String credential = front.environment().getOrDefault("PERMACODE_CREDENTIAL", "");
    for (String word : Stream.concat(arguments.stream(), Stream.of(credential)).toList()) {
      require(
          !leadsIntoProc(folder.resolve(word.replaceFirst("^--[a-z-]+=", ""))),
          "it names one of its own open files");
    }
    String temporary = front.environment().getOrDefault("TMPDIR", "");
    FrontCaller caller =
        new FrontCaller(
            connections,
            words.subList(0, main).contains("-Dpermacode.terminal=true"),
            folder.resolve(temporary.isEmpty() ? "/tmp" : temporary));
    return new Call(new Invocation(arguments, folder, front.environment(), caller), caller, front);
  }

  /** As /dev/stdin and /dev/fd/3 do, which are other files in each process. */
  private static boolean leadsIntoProc(Path path) throws IOException {
    return new LocalFile(path)
        .aliases().stream().anyMatch(alias -> alias.toString().startsWith("/proc/"));
  }

  private static void requireSame(Map<String, String> own, Map<String, String> other)
      throws IOException {
    List<String> differing =
        Stream.concat(own.keySet().stream(), other.keySet().stream())
            .filter(name -> !Objects.equals(own.get(name), other.get(name)))
            .distinct()
            .toList();
    require(differing.isEmpty(), "it differs from the worker in " + String.join(", ", differing));
  }

  private static void require(boolean condition, String obstacle) throws IOException {
    if (!condition) {
      throw new IOException(obstacle);
    }
  }

  /** A command that has the worker's turn. */
  private final class Call {
    private final Invocation invocation;
    private final FrontCaller caller;
    private final Circumstances front;
    private final Exit exit;
    private final Thread thread = Thread.ofPlatform().daemon().name("command").unstarted(this::run);

    Call(Invocation invocation, FrontCaller caller, Circumstances front) {
      this.invocation = invocation;
      this.caller = caller;
      this.front = front;
      this.exit = new Exit(caller);
    }

    void serve(String pid) {
      caller.listen(front::isAlive, thread::interrupt);

      try {
        if (!thread.join(Exit.TO_CLEAN_UP)) {
          LOG.severe("A command did not stop in time. Check whether its disk hangs.");
          Runtime.getRuntime().halt(Exit.FAILED);
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
      calls.remove(pid);
      // Only now has the front heard its status, which a collection would have held up.
      if (current == null) {
        heap.tidy();
      }
    }

    private void run() {
      long startNanos = System.nanoTime();
      int status;
      try {
        if (umask != front.umask()) {
          Libc.setUmask(front.umask());
          umask = front.umask();
        }
        status = commands.applyAsInt(invocation, exit);
      } catch (RuntimeException e) {
        status = exit.report(e);
      }
      LOG.info(
          "Ran %s for process %s: status %d after %.3f s."
              .formatted(
                  Terminal.cell(invocation.arguments().getFirst()),
                  front.process().getFileName(),
                  status,
                  Times.seconds(Times.since(startNanos))));
      // First, so that the script's next command finds the worker idle.
      endTurn();
      caller.exit(status);
    }

    private void endTurn() {
      synchronized (LocalWorker.this) {
        current = null;
        socket.showBusy(false);
      }
    }

    /** After an error such as a full heap, nothing in the process can be trusted. */
    void endWorker(Error error) {
      try {
        socket.hide();
        caller.exit(exit.report(error));
        // The answer comes, or the front ends, only after it has heard its status.
        var _ = caller.askedToStop();
        LOG.severe("Ending after " + error);
      } catch (IOException e) {
        LOG.severe("Ending after " + error + " and " + e);
      } finally {
        Runtime.getRuntime().halt(Exit.FAILED);
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (socket) {
      synchronized (this) {
        isStopping = true;
      }
      socket.hide();
      Deadline deadline = new Deadline(new SystemScheduler(), TO_FINISH);
      while (!calls.isEmpty() && !deadline.passed()) {
        LockSupport.parkNanos(NANOS_BETWEEN_LOOKS);
      }
    }
  }
}
