package dev.permacode.bench.timeline;

import static dev.permacode.bench.timeline.Counter.COLLECTOR;
import static dev.permacode.bench.timeline.Counter.COMPILERS;
import static dev.permacode.bench.timeline.Counter.DISK;
import static dev.permacode.bench.timeline.Counter.IDLE;
import static dev.permacode.bench.timeline.Counter.NETWORK;
import static dev.permacode.bench.timeline.Counter.RUN_QUEUE;
import static dev.permacode.bench.timeline.Counter.STOLEN;
import static dev.permacode.bench.timeline.Counter.WORK;
import static dev.permacode.bench.timeline.Counter.WORK_KERNEL_TICKS;
import static dev.permacode.bench.timeline.Counter.WORK_USER_TICKS;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.lab.Figures;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** Works out where one load's time went. Seconds are counted from the command's start. */
final class HourAccount {
  private static final double MOST = 0.9;

  private final List<MachineRecord> machines;
  private final HourRecord.CommandRun command;

  HourAccount(HourRecord hour) {
    machines = hour.machines();
    command = hour.command();
  }

  /** Those that logged the phase, from the first to finish it to the last. */
  private List<MachineRecord> finishers(LoadPhase phase) {
    List<MachineRecord> finishers =
        machines.stream()
            .filter(machine -> machine.end(phase).isPresent())
            .sorted(Comparator.comparingDouble(machine -> endOf(phase, machine)))
            .toList();
    if (finishers.isEmpty()) {
      throw new BenchException(
          "No machine logged the end of '" + phase + "'. Is this an earlier release?");
    }
    return finishers;
  }

  private double endOf(LoadPhase phase, MachineRecord machine) {
    return machine.end(phase).map(MachineRecord.End::time).orElse(command.start());
  }

  private double startOf(LoadPhase phase, MachineRecord machine) {
    double start = phase.follows == null ? command.start() : endOf(phase.follows, machine);
    return Math.min(start, endOf(phase, machine));
  }

  private double whenFinished(LoadPhase phase, double shareOfMachines) {
    List<MachineRecord> finishers = finishers(phase);
    return endOf(phase, finishers.get((int) Math.ceil(shareOfMachines * finishers.size()) - 1));
  }

  Figures ends(LoadPhase phase) {
    return new Figures()
        .with("half_s", whenFinished(phase, 0.5) - command.start())
        .with("most_s", whenFinished(phase, MOST) - command.start())
        .with("last_s", whenFinished(phase, 1) - command.start());
  }

  MachineRecord last(LoadPhase phase) {
    return finishers(phase).getLast();
  }

  /**
   * How the last machine's phase differed from the mean of the others'. The parts add up to {@code
   * late_ms}, since each core-second of a phase is in exactly one of them.
   */
  Figures whyLast(LoadPhase phase) {
    double work = ratio(phase, it -> (double) it.work(phase));
    return new Figures()
        .with("late_ms", 1000 * excess(phase, it -> endOf(phase, it) - command.start()))
        .with("start_ms", 1000 * excess(phase, it -> startOf(phase, it) - command.start()))
        .with("cpu_ms", excessMillis(phase, WORK, NETWORK))
        .with("jvm_ms", excessMillis(phase, COMPILERS, COLLECTOR))
        .with("disk_ms", excessMillis(phase, DISK))
        .with(
            "taken_ms",
            1000 * excess(phase, it -> it.taken(startOf(phase, it), endOf(phase, it)) / it.cores()))
        .with("idle_ms", excessMillis(phase, IDLE))
        .with("work_times", work)
        .with("cost_times", quotient(ratio(phase, it -> used(phase, it, WORK, NETWORK)), work));
  }

  private double used(LoadPhase phase, MachineRecord machine, Counter... counters) {
    return machine.rise(startOf(phase, machine), endOf(phase, machine), counters);
  }

  private double excessMillis(LoadPhase phase, Counter... counters) {
    return 1000 * excess(phase, it -> used(phase, it, counters) / it.cores());
  }

  private double excess(LoadPhase phase, ToDoubleFunction<MachineRecord> fact) {
    return fact.applyAsDouble(last(phase)) - meanOfOthers(phase, fact);
  }

  private double ratio(LoadPhase phase, ToDoubleFunction<MachineRecord> fact) {
    return quotient(fact.applyAsDouble(last(phase)), meanOfOthers(phase, fact));
  }

  /** A lone machine is compared with itself. */
  private double meanOfOthers(LoadPhase phase, ToDoubleFunction<MachineRecord> fact) {
    List<MachineRecord> finishers = finishers(phase);
    return finishers.subList(0, Math.max(1, finishers.size() - 1)).stream()
        .mapToDouble(fact)
        .average()
        .orElseThrow();
  }

  private static double quotient(double dividend, double divisor) {
    return divisor == 0 ? 0 : dividend / divisor;
  }

  /** The time by which 90% of the machines had written their codes. */
  private double mark() {
    return whenFinished(LoadPhase.WRITE, MOST);
  }

  private double coreSecondsToMark() {
    return machines.stream().mapToInt(MachineRecord::cores).sum() * (mark() - command.start());
  }

  private double total(Counter counter, double until) {
    return machines.stream().mapToDouble(it -> it.rise(command.start(), until, counter)).sum();
  }

  private double percent(Counter counter) {
    return 100 * total(counter, mark()) / coreSecondsToMark();
  }

  Figures totals() {
    double exit = command.exit();
    return new Figures()
        .with(Figures.WALL, exit - command.start())
        .with(
            Figures.CORE,
            total(WORK, exit)
                + total(NETWORK, exit)
                + total(COMPILERS, exit)
                + total(COLLECTOR, exit))
        .with("strikes", command.strikes())
        .with("mark_s", mark() - command.start())
        .with("cores_to_mark_s", coreSecondsToMark())
        .with("run_queue_s", total(RUN_QUEUE, mark()))
        .with("sampling_s", total(Counter.SAMPLING, mark()));
  }

  /** What the cores did up to the 90% mark, in percent. The parts add up to 100. */
  Figures shares() {
    double mark = mark();
    double kernelTicks = total(WORK_KERNEL_TICKS, mark);
    double kernelShare = quotient(kernelTicks, kernelTicks + total(WORK_USER_TICKS, mark));
    double taken = machines.stream().mapToDouble(it -> it.taken(command.start(), mark)).sum();
    return new Figures()
        .with("user", percent(WORK) * (1 - kernelShare))
        .with("kernel", percent(WORK) * kernelShare)
        .with("compilers", percent(COMPILERS))
        .with("collector", percent(COLLECTOR))
        .with("network", percent(NETWORK))
        .with("disk", percent(DISK))
        .with("stolen", percent(STOLEN))
        .with("other", 100 * taken / coreSecondsToMark() - percent(STOLEN))
        .with("idle", percent(IDLE));
  }

  /** Splits the idle share by what the machine's worker was waiting for at the time. */
  Figures waits() {
    double mark = mark();
    Map<String, ToDoubleFunction<MachineRecord>> waitsUntil = new LinkedHashMap<>();
    double allOffered = whenFinished(LoadPhase.OFFER, 1);
    double staged = whenFinished(LoadPhase.MAJORITY, 1);
    waitsUntil.put("command", it -> endOf(LoadPhase.BEGIN, it));
    waitsUntil.put("own_reading", it -> endOf(LoadPhase.READ, it));
    waitsUntil.put("searches", it -> endOf(LoadPhase.OFFER, it));
    waitsUntil.put("slower_workers", _ -> allOffered);
    waitsUntil.put("staging", _ -> staged);
    waitsUntil.put("commit", it -> endOf(LoadPhase.COMMIT, it));
    waitsUntil.put("codes", it -> endOf(LoadPhase.CODES, it));
    waitsUntil.put("own_writing", it -> endOf(LoadPhase.WRITE, it));
    waitsUntil.put("others_writing", _ -> mark);

    Map<String, Double> idle = new LinkedHashMap<>();
    for (MachineRecord machine : machines) {
      double from = command.start();
      for (var wait : waitsUntil.entrySet()) {
        double to = Math.clamp(wait.getValue().applyAsDouble(machine), from, mark);
        idle.merge(wait.getKey(), machine.rise(from, to, IDLE), Double::sum);
        from = to;
      }
    }
    Figures percents = new Figures();
    double all = coreSecondsToMark();
    idle.forEach((name, seconds) -> percents.with(name, 100 * seconds / all));
    return percents;
  }
}
