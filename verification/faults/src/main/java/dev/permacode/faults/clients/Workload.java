package dev.permacode.faults.clients;

import dev.permacode.client.DictionaryOptions;
import dev.permacode.core.values.ValueKind;
import dev.permacode.faults.check.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** All the clients of one cluster. */
public final class Workload {
  private static final int WRITERS = 3;
  private static final int STEADY_WRITERS = 8;
  private static final int ASSIGNERS = 6;
  private static final int MANY_DICTIONARIES = 20;

  public final Audit audit;

  private final Recorder recorder;
  private final List<Eraser> erasers = new ArrayList<>();
  private final List<Migrator> migrators = new ArrayList<>();
  private final List<Housekeeper> housekeepers = new ArrayList<>();
  private final Library probe;
  private final CommandLine commandLine;
  private final long seed;
  private final SplittableRandom random;
  private final ClientThreads threads;
  private final List<Subject> subjects = new ArrayList<>();
  private volatile boolean running;

  /** The probe is a patient client that no fault is aimed at. */
  public Workload(Recorder recorder, Library probe, Launcher launcher, Path folder, long seed)
      throws IOException {
    this.recorder = recorder;
    this.probe = probe;
    this.commandLine = new CommandLine(launcher, recorder, Files.createDirectories(folder));
    this.seed = seed;
    this.random = new SplittableRandom(seed);
    this.threads = new ClientThreads(recorder);
    this.audit = new Audit(recorder, probe, commandLine, subjects, random);
  }

  public void createDictionaries() {
    // The traffic has both 7 and 07, on purpose.
    DictionaryOptions usual = DictionaryOptions.defaults().withKind(ValueKind.BYTES);
    create("plain", usual);
    create("colliding", usual.withShards(7).withHashBits(10));
    create("wide", usual.withShards(3).withFirstCode((1L << 32) - 500));
  }

  public void createMany() {
    for (int number = 0; number < MANY_DICTIONARIES; number++) {
      create("many" + number, DictionaryOptions.defaults().withKind(ValueKind.BYTES).withShards(4));
    }
  }

  private void create(String kind, DictionaryOptions options) {
    String name = kind + "-" + Long.toUnsignedString(seed);
    Subject subject = new Subject(name, options.firstCode(), new Traffic(name + "-" + seed, false));
    probe.permacode.create(subject.name, options);
    recorder.add(new Event.Created(subject.name, options.firstCode(), false));
    subjects.add(subject);
  }

  public List<Subject> subjects() {
    return subjects;
  }

  /**
   * Begins each dictionary's next history, from at least these versions. Call after {@link
   * #finish}.
   */
  public void restoreTo(List<Long> versions, boolean mayFork) {
    for (int i = 0; i < subjects.size(); i++) {
      subjects.set(i, subjects.get(i).restoredTo(versions.get(i)));
      recorder.add(new Event.Restored(subjects.get(i).name, versions.get(i), mayFork));
    }
  }

  /** Starts writers and readers, which work through these clients until {@link #stop}. */
  public void start(List<Library> libraries) {
    running = true;
    for (int i = 0; i < WRITERS; i++) {
      startWriter(libraries);
    }
    for (Library library : libraries) {
      SplittableRandom own = random.split();
      Reader reader = new Reader(library, own);
      repeat(own, 100, () -> reader.step(busySubject(own)));
    }
    SplittableRandom own = random.split();
    CommandWriter writer = new CommandWriter(commandLine, recorder, own);
    repeat(own, 4000, () -> writer.step(subjects.getFirst()));
  }

  /** Starts two writers of small loads and a reader, which call the gateway at a steady pace. */
  public void startTimed(Gateway gateway) {
    running = true;
    Subject subject = subjects.getFirst();
    for (int i = 0; i < 2; i++) {
      SplittableRandom own = random.split();
      Loader loader = gateway.byJson(probe);
      repeat(own, 400, () -> loader.load(subject, subject.newLoad(60, own)));
    }
    SplittableRandom own = random.split();
    repeat(own, 200, () -> gateway.readByJson(subject, own));
  }

  private void startWriter(List<? extends Loader> loaders) {
    SplittableRandom own = random.split();
    Writer writer = new Writer(loaders, 1, 120, recorder, own);
    repeat(own, 200, () -> writer.step(busySubject(own)));
  }

  /** Adds writers of small loads that never rest, so that one dictionary is never quiet. */
  public void addSteadyLoads(Library library) {
    for (int i = 0; i < STEADY_WRITERS; i++) {
      SplittableRandom own = random.split();
      Writer writer = new Writer(List.of(library), 300, 500, recorder, own);
      repeat(own, 1, () -> writer.step(subjects.getFirst()));
    }
  }

  /** Adds a writer whose runs are mostly made of contributions through these clients. */
  public void addCrews(List<Library> libraries) {
    startWriter(withCrews(libraries));
  }

  private List<Loader> withCrews(List<Library> libraries) {
    return List.of(
        libraries.getFirst(),
        Contributors.loader(libraries, random.nextInt()),
        Contributors.loader(libraries.reversed(), random.nextInt()));
  }

  /** Adds two writers that start large loads together, with many of the same new strings. */
  public void addLargeLoads(List<Library> libraries) {
    List<Loader> loaders = new ArrayList<>(libraries);
    loaders.addAll(withCrews(libraries));
    List<Writer> rivals =
        Stream.generate(() -> new Writer(loaders, 30_000, 90_000, recorder, random.split()))
            .limit(2)
            .toList();
    SplittableRandom own = random.split();
    repeat(
        own,
        8000,
        () -> {
          // Not the dictionary whose hash is too short for so many.
          Subject subject = own.nextBoolean() ? subjects.getFirst() : subjects.getLast();
          try (ClientThreads both = new ClientThreads(recorder)) {
            rivals.forEach(rival -> both.start(() -> rival.step(subject)));
          }
        });
  }

  /** Adds callers of a gateway. Some parts and retries of their loads go through the library. */
  public void addCallers(Gateway gateway, Library library) {
    List<Loader> loaders = new ArrayList<>(List.of(library, gateway.byJson(library)));
    if (Gateway.hasFlight()) {
      loaders.add(gateway::byFlight);
      SplittableRandom own = random.split();
      repeat(own, 3000, () -> gateway.breakOffFlight(busySubject(own), own));
    }
    startWriter(loaders);
    startWriter(loaders);
    SplittableRandom own = random.split();
    repeat(own, 100, () -> gateway.read(busySubject(own), own));
    SplittableRandom apart = new SplittableRandom(seed);
    repeat(
        apart,
        1000,
        () -> {
          Subject subject = busySubject(apart);
          subject.anyMark().ifPresent(other -> gateway.mix(subject, other, apart));
        });
  }

  /** Adds writers that hand their commands, and their files, to workers. */
  public void addUsersOfWorkers() {
    for (int i = 0; i < 2; i++) {
      SplittableRandom own = random.split();
      CommandWriter writer = new CommandWriter(commandLine.usingWorkers(), recorder, own);
      repeat(own, 100, () -> writer.step(subjects.getFirst()));
    }
  }

  /** Adds a writer whose output folders are read, after each run and at the end. */
  public void addOutputs() {
    SplittableRandom own = random.split();
    OutputWriter writer = new OutputWriter(commandLine, recorder, audit.outputs, own);
    repeat(own, 1000, () -> writer.step(subjects.getFirst()));
  }

  /** Adds writers of dictionaries that have no kind, until an alter gives them one. */
  public void addSpellings(List<Library> libraries) {
    List<Loader> loaders = new ArrayList<>(libraries);
    loaders.addAll(withCrews(libraries));
    SplittableRandom own = random.split();
    Respeller respeller =
        new Respeller(libraries.getLast(), loaders, recorder, audit.shortLived, own);
    repeat(own, 2000, respeller::step);
  }

  public void addImports(Library library) {
    SplittableRandom own = random.split();
    Migrator migrator = new Migrator(library, recorder, own);
    migrators.add(migrator);
    repeat(own, 600, migrator::step);
  }

  public void addErasures(Library library, List<Path> nodes, Path files) {
    SplittableRandom own = random.split();
    Eraser eraser = new Eraser(library, recorder, nodes, files, own);
    erasers.add(eraser);
    repeat(own, 300, eraser::step);
  }

  public void awaitErasures() {
    erasers.forEach(Eraser::awaitCleanDisks);
  }

  /** Adds callers that share one client, and so its loads. */
  public void addAssigners(Library library) {
    for (int i = 0; i < ASSIGNERS; i++) {
      SplittableRandom own = random.split();
      repeat(
          own,
          200,
          () -> {
            Subject subject = busySubject(own);
            library.getOrAssign(subject, subject.newLoad(own.nextInt(20), own).values());
          });
    }
  }

  /** Each client is the operator of some dictionaries, and a user of those and of the others'. */
  public void addLifetimes(List<Library> libraries, Path folder) {
    for (Library operator : libraries) {
      SplittableRandom own = random.split();
      Housekeeper keeper = new Housekeeper(operator, recorder, folder, own);
      housekeepers.add(keeper);
      repeat(own, 300, keeper::step);
      libraries.forEach(user -> repeat(random.split(), 200, keeper.newUser(user, random.split())));
    }
  }

  public void awaitLifetimes() {
    housekeepers.forEach(Housekeeper::awaitEveryRestore);
  }

  public void awaitImports() {
    migrators.forEach(Migrator::awaitEveryTable);
  }

  public void awaitAnswer(Gateway gateway) {
    recorder.expectSoon(
        "the gateway answers once the faults have ended",
        () -> gateway.read(subjects.getFirst(), random) ? "" : "It does not.");
  }

  public void awaitOutputRead() {
    commandLine.awaitOutputRead();
  }

  private Subject busySubject(SplittableRandom own) {
    return subjects.get(own.nextBoolean() ? 0 : own.nextInt(subjects.size()));
  }

  private void repeat(SplittableRandom own, int longestRestMillis, Runnable step) {
    threads.start(
        () -> {
          while (running) {
            step.run();
            Waits.sleep(own.nextInt(longestRestMillis));
          }
        });
  }

  /** The clients begin nothing more. */
  public void askToStop() {
    running = false;
  }

  public void stop() {
    askToStop();
    threads.close();
  }

  /** Stops the clients, and ends their record with the audit. The faults must be over. */
  public void finish() throws IOException {
    stop();
    audit.conclude();
  }
}
