package dev.permacode.vectors;

import com.dynatrace.hash4j.hashing.Hashing;
import com.sun.management.ThreadMXBean;
import dev.permacode.core.strings.KernelSwitch;
import dev.permacode.core.strings.Kernels;
import dev.permacode.core.strings.Polymur;
import dev.permacode.core.strings.Shapes;
import dev.permacode.core.strings.Slots;
import dev.permacode.core.strings.SnappyBlock;
import dev.permacode.core.strings.Strings;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Loads the vector kernels, and runs them on made-up input until the JIT has compiled them. */
public final class Vectors {
  private static final System.Logger LOG = System.getLogger(Vectors.class.getName());
  private static final Duration MOST_PROCESSOR_TIME = Duration.ofSeconds(10);
  private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(1);
  private static final int ROWS = 200;
  private static final int SNAPPY_BYTES = 20_000;
  private static final int SNAPPY_HEADER = 3;

  private Vectors() {}

  /**
   * Has the process change to the kernels, if it can, soon after it has handled so many strings.
   *
   * @param readsFiles if not it must never expand Snappy, whose kernel takes the longest to compile
   */
  public static void useAfter(long strings, boolean readsFiles) {
    Runnable change =
        () -> {
          prepare(readsFiles).ifPresent(KernelSwitch::use);
          LOG.log(
              Level.INFO,
              KernelSwitch.current() == null ? "Carrying on without vectors." : "Using vectors.");
        };
    KernelSwitch.after(strings, () -> Thread.ofPlatform().name("vectors").daemon().start(change));
  }

  static boolean processorHas(String flag) {
    try (Stream<String> lines = Files.lines(Path.of("/proc/cpuinfo"))) {
      return lines
          .filter(line -> line.startsWith("flags"))
          .limit(1)
          .anyMatch(line -> line.contains(flag));
    } catch (IOException notLinux) {
      return false;
    }
  }

  /** Whether the processor has at least AVX2, and this JVM can use it. */
  static boolean areSupported() {
    if (!processorHas("avx2")) {
      return false;
    }
    try {
      Class.forName("jdk.internal.module.Modules")
          .getMethod("loadModule", String.class)
          .invoke(null, "jdk.incubator.vector");
    } catch (ReflectiveOperationException notHere) {
      return false;
    }
    return VectorKernels.fitProcessor();
  }

  /**
   * A kernel is ready when it allocates nothing: until it is compiled, each vector is an object.
   */
  static Optional<Kernels> prepare(boolean readsFiles) {
    if (!areSupported()) {
      return Optional.empty();
    }
    Kernels kernels = new VectorKernels();
    List<Runnable> exercises = exercisesOf(kernels);
    if (readsFiles) {
      exercises.addAll(exercisesOfSnappy(kernels));
    }
    ThreadMXBean thread = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long giveUp = thread.getCurrentThreadCpuTime() + MOST_PROCESSOR_TIME.toNanos();
    while (thread.getCurrentThreadCpuTime() < giveUp) {
      long before = thread.getCurrentThreadAllocatedBytes();
      exercises.forEach(Runnable::run);
      if (thread.getCurrentThreadAllocatedBytes() == before) {
        return Optional.of(kernels);
      }
      LockSupport.parkNanos(BETWEEN_ROUNDS.toNanos());
    }
    return Optional.empty();
  }

  /** A branch that is first taken later would throw a kernel's compiled code away. */
  private static List<Runnable> exercisesOf(Kernels kernels) {
    RandomGenerator random = new SplittableRandom(1);
    List<Runnable> exercises = new ArrayList<>();
    Strings even = Samples.strings(random, ROWS, Samples.UUID);
    String[] shaped = {
      Samples.UUID, Samples.UUID, Samples.UUID, "X".repeat(36), "x".repeat(140), "xxx"
    };
    Strings mixed = Samples.strings(random, ROWS, shaped);
    List<Kernels.Routes> shapes = Shapes.learn(mixed, ROWS).routes();
    String[] plain = {"", "?".repeat(36), "?".repeat(140), "?" + "x".repeat(139), "?".repeat(200)};
    mixed.addAll(Samples.strings(random, ROWS / 4, plain), 0, ROWS / 4);
    Strings sparse = new Strings();
    sparse.addNull();
    sparse.addNull();
    for (Strings strings : List.of(even, mixed, sparse, Samples.strings(random, 1, Samples.UUID))) {
      exercises.add(exerciseOf(kernels, shapes, strings));
    }
    return exercises;
  }

  private static List<Runnable> exercisesOfSnappy(Kernels kernels) {
    RandomGenerator random = new SplittableRandom(1);
    List<Runnable> exercises = new ArrayList<>();
    byte[] expanded = new byte[SNAPPY_BYTES + SnappyBlock.SLACK];
    for (int longOneIn : new int[] {10, 20, 30, 100, 1000, Integer.MAX_VALUE}) {
      byte[] block = Samples.snappy(random, SNAPPY_BYTES, longOneIn);
      exercises.add(
          () ->
              kernels.expandSnappy(block, SNAPPY_HEADER, block.length, expanded, 0, SNAPPY_BYTES));
    }
    return exercises;
  }

  private static Runnable exerciseOf(
      Kernels kernels, List<Kernels.Routes> shapes, Strings strings) {
    Kernels.Hashing hashing =
        kernels.hashing(Polymur.of(Hashing.polymurHash2_0(0, 0)).orElseThrow());
    Kernels.Packing packing = kernels.packing(shapes);
    int count = strings.count();
    byte[] prefixed = Samples.prefixed(strings);
    long[] words = Slots.roomFor(count);
    Strings keys = new Strings();
    byte[] even = new byte[count * shapes.getFirst().pattern().length() + Strings.SLACK];
    Strings copy = new Strings(count, 2 * prefixed.length);
    return () -> {
      keys.clear();
      copy.clear();
      hashing.ofRange(strings, 0, count, words, 0);
      packing.packSlots(strings, 0, count, words);
      packing.pack(strings, 0, count, keys);
      packing.unpack(keys, copy);
      packing.unpackEven(even, 0, count, even, 0);
      kernels.skipMatching(shapes.getFirst().pattern(), strings, 0);
      kernels.skipMatching(shapes.getFirst().pattern(), strings, count);
      for (int less = -1; less <= 1; less++) {
        copy.clear();
        kernels.addPrefixed(prefixed, 0, prefixed.length - (less == 0 ? 1 : 0), count - less, copy);
      }
      kernels.addPrefixed(prefixed, 0, 0, count, copy);
    };
  }
}
