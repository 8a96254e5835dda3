package dev.permacode.bench.lab;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What Linux tells of a process. */
public final class Proc {
  private static final double TICKS_A_SECOND = 100;

  private Proc() {}

  /** The processor time of all the commands that this process has run to their end. */
  static double endedChildrenCoreSeconds() throws IOException {
    String stat = Files.readString(Path.of("/proc/self/stat"));
    String[] fromState = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    return (Long.parseLong(fromState[13]) + Long.parseLong(fromState[14])) / TICKS_A_SECOND;
  }

  /** The time that all cores together have been busy, or taken away by a hypervisor. */
  static double machineCoreSeconds() throws IOException {
    return machineSeconds(1, 2, 3, 6, 7, 8);
  }

  /** The part of that which was in the kernel, where a first touch of memory is paid for. */
  static double kernelCoreSeconds() throws IOException {
    return machineSeconds(3);
  }

  private static double machineSeconds(int... columns) throws IOException {
    String[] fields = Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +", -1);
    return IntStream.of(columns).mapToDouble(i -> Double.parseDouble(fields[i])).sum()
        / TICKS_A_SECOND;
  }

  /** 0 once the process has ended. */
  public static double coreSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().map(time -> time.toNanos() / 1e9).orElse(0.0);
  }

  /** That of its compilers' threads; 0 if the process, or a thread, ends meanwhile. */
  public static double compilerCoreSeconds(ProcessHandle process) {
    double nanos = 0;
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid(), "task"))) {
      for (Path thread : threads.filter(Proc::isCompiler).toList()) {
        nanos += Double.parseDouble(Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]);
      }
      return nanos / 1e9;
    } catch (IOException | UncheckedIOException ended) {
      return 0;
    }
  }

  private static boolean isCompiler(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).matches("(?s)C[12] .*");
    } catch (IOException ended) {
      return false;
    }
  }

  /** A field of /proc/PID/status, such as RssAnon; 0 once the process has ended. */
  static long memoryBytes(ProcessHandle process, String field) {
    return 1024 * number(process, "status", field);
  }

  /** A field of /proc/PID/io, such as read_bytes; 0 once the process has ended. */
  public static long diskBytes(ProcessHandle process, String field) {
    return number(process, "io", field);
  }

  /** All of it, where Java gives only 4,096 bytes; empty once the process has ended. */
  static String commandLine(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid(), "cmdline"));
    } catch (IOException ended) {
      return "";
    }
  }

  /** The bytes of a JVM's objects, after a full collection. */
  public static long liveHeapBytes(ProcessHandle process) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    String histogram =
        Child.run(List.of(jcmd, Long.toString(process.pid()), "GC.class_histogram")).strip();
    return Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1));
  }

  static long threads(ProcessHandle process) {
    return number(process, "status", "Threads");
  }

  /** Connections in both directions, and listeners; 0 once the process has ended. */
  static long sockets(ProcessHandle process) {
    try (Stream<Path> files = Files.list(Path.of("/proc/" + process.pid(), "fd"))) {
      return files.filter(Proc::isSocket).count();
    } catch (IOException | UncheckedIOException ended) {
      return 0;
    }
  }

  private static boolean isSocket(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString().startsWith("socket:");
    } catch (IOException closed) {
      return false;
    }
  }

  private static long number(ProcessHandle process, String file, String field) {
    try {
      return Files.readAllLines(Path.of("/proc/" + process.pid(), file)).stream()
          .filter(line -> line.startsWith(field + ":"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException ended) {
      return 0;
    }
  }

  /** The numbers of those that this process may run on. */
  public static List<String> allowedCores() throws IOException {
    String mask =
        Files.readString(Path.of("/proc/self/status"))
            .replaceAll("(?s).*Cpus_allowed:\\s*(\\S+).*", "$1");
    BigInteger bits = new BigInteger(mask.replace(",", ""), 16);
    return IntStream.range(0, bits.bitLength())
        .filter(bits::testBit)
        .mapToObj(Integer::toString)
        .toList();
  }
}
