package dev.permacode.bench.stream;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.Parallel;
import dev.permacode.bench.data.Speller;
import dev.permacode.bench.data.Traffic;
import dev.permacode.bench.data.Workload;
import dev.permacode.bench.data.Zipf;
import dev.permacode.core.strings.Strings;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

/**
 * One process of a run's producers, each with a client of its own. It says when they have
 * connected, starts when it is told, and writes each call's number, time and codes to a file.
 */
@Command(name = "produce", hidden = true)
public final class Produce implements Callable<Integer> {
  /** This process has every producer whose number leaves {@code process} over {@code processes}. */
  record Job(
      Timetable timetable,
      CodeService.Place place,
      Workload workload,
      long seed,
      int process,
      int processes,
      String answers) {}

  @Parameters private String json = "";

  @Override
  public Integer call() throws IOException {
    Job job = JsonMapper.shared().readValue(json, Job.class);
    List<CodeService> services = new ArrayList<>();
    for (int each = job.process; each < job.timetable.producers(); each += job.processes) {
      services.add(job.place.connect());
    }
    System.out.println("connected");
    if (new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine()
        == null) {
      throw new BenchException("The run was called off.");
    }
    long start = System.nanoTime();
    try (DataOutputStream out =
        new DataOutputStream(
            new BufferedOutputStream(Files.newOutputStream(Path.of(job.answers))))) {
      Parallel.allAtOnce(
          services.size(),
          each -> produce(job, job.process + each * job.processes, services.get(each), start, out));
    }
    return 0;
  }

  /** A call is timed from when it was due, so a producer that falls behind shows it. */
  private static void produce(
      Job job, int producer, CodeService service, long start, DataOutputStream out)
      throws IOException {
    Timetable timetable = job.timetable;
    Speller speller = new Traffic(job.workload, job.seed, 1, 1).speller();
    Zipf returning = timetable.returning();
    List<CompletableFuture<?>> open = new ArrayList<>();
    for (int next = producer; next < timetable.calls(); next += timetable.producers()) {
      int call = next;
      Strings values = speller.spellAll(timetable.ids(call, returning));
      long due = start + timetable.dueNanos(call);
      while (System.nanoTime() < due) {
        LockSupport.parkNanos(due - System.nanoTime());
      }
      open.removeIf(it -> it.state() == CompletableFuture.State.SUCCESS);
      open.add(
          service
              .getOrAssign(values)
              .thenAccept(codes -> write(out, call, System.nanoTime() - due, codes)));
    }
    open.forEach(CompletableFuture::join);
  }

  private static synchronized void write(DataOutputStream out, int call, long nanos, long[] codes) {
    try {
      out.writeInt(call);
      out.writeLong(nanos);
      for (long code : codes) {
        out.writeLong(code);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
