package dev.permacode.pipeline.folders.output;

import dev.permacode.core.env.Scheduler;
import dev.permacode.store.Location;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs processes one at a time, in an order that a seed decides. Each can be paused or killed just
 * before any of its requests to a store. Time is the count of those requests.
 */
final class Actors implements Scheduler {
  /** What a process does. */
  @FunctionalInterface
  interface Body {
    void run() throws Exception;
  }

  /** Hears of each request, just after it was made. */
  @FunctionalInterface
  interface Watcher {
    void saw(String method, Location target) throws IOException;
  }

  /** Stands in for a store's own way to serve a request. */
  @FunctionalInterface
  interface Fault {
    void before(String method, Location target, Object[] arguments) throws IOException;
  }

  private static final Set<String> REQUESTS =
      Set.of(
          "status",
          "isFolder",
          "list",
          "names",
          "open",
          "create",
          "draft",
          "publish",
          "discard",
          "delete");
  private static final int[] BURSTS = {1, 1, 3, 10, 40, 120};
  private static final int[] PAUSES = {200, 800, 3_000, 10_000};

  /** Thrown at every request of a killed process, so that it can clean nothing up. */
  private static final class Killed extends Error {
    private static final long serialVersionUID = 1;
  }

  final class Actor {
    private final Semaphore turn = new Semaphore(0);
    private final boolean isMortal;
    private long asleepUntil;
    private int stepsLeft;
    private boolean isKilled;

    private Actor(boolean isMortal) {
      this.isMortal = isMortal;
    }

    /** Lets it, and no other, make so many requests. Returns whether it has more to make. */
    boolean step(int requests) {
      stepsLeft = requests;
      if (living.contains(this)) {
        turn.release();
        yielded.acquireUninterruptibly();
      }
      if (failure != null) {
        throw failure;
      }
      return living.contains(this);
    }

    /** The same, whether or not it sleeps meanwhile. */
    boolean stepThroughSleeps(int requests) {
      long end = time + requests;
      boolean lives = living.contains(this);
      while (lives && time < end) {
        lives = step((int) (end - time));
      }
      return lives;
    }

    void kill() {
      isKilled = true;
      var _ = step(0);
    }

    /** Until {@link #step} is called for it. */
    void pause() {
      asleepUntil = Long.MAX_VALUE;
    }

    private void mayFail() throws IOException {
      if (isMortal && failRate > 0 && random.nextDouble() < failRate) {
        throw new IOException("The store is busy");
      }
    }

    private void beforeRequest() {
      if (!isKilled && isMortal && random.nextDouble() < killRate) {
        isKilled = true;
      } else if (!isKilled && random.nextDouble() < pauseRate) {
        asleepUntil = time + PAUSES[random.nextInt(PAUSES.length)];
        stepsLeft = 0;
      }
      while (!isKilled && stepsLeft-- <= 0) {
        yielded.release();
        turn.acquireUninterruptibly();
      }
      if (isKilled) {
        throw new Killed();
      }
      time++;
    }
  }

  final Random random;
  long time;
  double killRate;
  double pauseRate;

  /** Of writers' requests, which may have taken effect all the same. */
  double failRate;

  Watcher watcher = (_, _) -> {};
  Fault fault = (_, _, _) -> {};

  private final List<Actor> living = new ArrayList<>();
  private final Semaphore yielded = new Semaphore(0);

  /** Null on the test's own thread, whose requests wait for nobody. */
  private static final ThreadLocal<Actor> CURRENT = new ThreadLocal<>();

  private AssertionError failure;

  Actors(long seed) {
    // The first numbers of neighbouring seeds are alike.
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  Actor start(boolean isMortal, Body body) {
    Actor actor = new Actor(isMortal);
    living.add(actor);
    Thread.startVirtualThread(
        () -> {
          actor.turn.acquireUninterruptibly();
          CURRENT.set(actor);
          try {
            body.run();
          } catch (Killed expected) {
            // It leaves what it leaves.
          } catch (AssertionError broken) {
            failure = broken;
          } catch (Exception | Error unexpected) {
            failure = new AssertionError(unexpected);
          }
          living.remove(actor);
          yielded.release();
        });
    return actor;
  }

  /** Runs them in bursts, so that one often does much between two requests of another. */
  void advance(long requests) {
    long end = time + requests;
    while (time < end) {
      long wakes = living.stream().mapToLong(actor -> actor.asleepUntil).min().orElse(-1);
      if (wakes == -1 || wakes == Long.MAX_VALUE) {
        return;
      }
      time = Math.max(time, Math.min(end, wakes));
      List<Actor> awake = living.stream().filter(actor -> actor.asleepUntil <= time).toList();
      if (!awake.isEmpty()) {
        var _ = awake.get(random.nextInt(awake.size())).step(BURSTS[random.nextInt(BURSTS.length)]);
      }
    }
  }

  void finish() {
    advance(Integer.MAX_VALUE);
  }

  void killAll() {
    failure = null;
    List.copyOf(living).forEach(Actor::kill);
  }

  /** The same place, whose requests each wait for their process's turn. */
  Location stepped(Location inner) {
    return (Location)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Location.class},
            new Requests(this, inner));
  }

  private record Requests(Actors actors, Location inner) implements InvocationHandler {
    @Override
    public Object invoke(Object proxy, Method method, Object[] given) throws Throwable {
      if (method.getName().equals("statuses")) {
        // A step for each name, as in the store that takes most.
        return InvocationHandler.invokeDefault(proxy, method, given);
      }
      Object[] arguments =
          given == null ? new Object[0] : Stream.of(given).map(Requests::plain).toArray();
      Actor actor = REQUESTS.contains(method.getName()) ? CURRENT.get() : null;
      if (actor != null) {
        actor.beforeRequest();
        actors.fault.before(method.getName(), inner, arguments);
        actor.mayFail();
      }
      Object result;
      try {
        result = method.invoke(inner, arguments);
      } catch (InvocationTargetException e) {
        throw e.getCause();
      }
      if (actor != null) {
        actors.watcher.saw(method.getName(), inner);
        actor.mayFail();
      }
      return result instanceof List<?> list ? list.stream().map(this::wrap).toList() : wrap(result);
    }

    private Object wrap(Object result) {
      return result instanceof Location location ? actors.stepped(location) : result;
    }

    private static Object plain(Object argument) {
      return argument instanceof Location && Proxy.isProxyClass(argument.getClass())
          ? ((Requests) Proxy.getInvocationHandler(argument)).inner
          : argument;
    }
  }

  @Override
  public void sleep(Duration duration) {
    Actor actor = CURRENT.get();
    actor.asleepUntil = time + duration.toNanos();
    actor.stepsLeft = 0;
    actor.beforeRequest();
  }

  @Override
  public void parallel(int count, int atOnce, IntConsumer task) {
    List<Integer> order = new ArrayList<>(IntStream.range(0, count).boxed().toList());
    Collections.shuffle(order, random);
    order.forEach(task::accept);
  }

  @Override
  public long nanoTime() {
    return time;
  }

  @Override
  public Instant now() {
    return Instant.ofEpochSecond(time);
  }

  @Override
  public long randomLong() {
    return random.nextLong();
  }

  @Override
  public int parallelism() {
    return 1;
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public boolean await(CompletableFuture<?> future, Duration timeout) {
    return future.isDone();
  }
}
