package dev.permacode.pipeline.folders.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.permacode.client.Mark;
import dev.permacode.core.PermacodeException;
import dev.permacode.formats.SpareCores;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.folders.input.Selection;
import dev.permacode.pipeline.folders.manifest.Note;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.pipeline.folders.output.LoadLine.Row;
import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A store, the runs of the real writer and reader in it, and a record of what became of each. */
final class Lake {
  static final List<String> FOLDERS = List.of("out", "out/eu", "out/us");
  private static final int WAIT_FOR_PARTS = 40;

  /** One process of a command line. */
  static final class Run {
    LoadLine line;
    final int part;
    Actors.Actor actor;

    /** When it had left its first note. */
    long began = -1;

    private long firstNoteAt = Long.MAX_VALUE;
    long listedAt = Long.MAX_VALUE;
    boolean hasSurveyed;
    boolean hasCommitted;
    long committedAt;
    long leftAt = Long.MAX_VALUE;

    /** Whether it has begun to end notes, as it does once it is done or has been refused. */
    boolean isLeaving;

    /** Null until it ends, and empty if it ends well. */
    String error;

    private Run(LoadLine line, int part) {
      this.line = line;
      this.part = part;
    }

    boolean succeeded() {
      return "".equals(error);
    }

    @Override
    public String toString() {
      return "%s, part %d, from %d: %s".formatted(line, part, began, error);
    }
  }

  /** A file as Spark would find it, and the command line that wrote it. */
  record Written(Row row, LoadLine by) {}

  final Actors actors;
  final List<Run> runs = new ArrayList<>();

  /** Those that have left a note, in that order. */
  final List<LoadLine> begun = new ArrayList<>();

  double outageRate;
  Actors.Body afterChange = () -> {};

  /** The text of each note that a run has sent, so that a copy of the request can arrive late. */
  private final Map<Run, Map<Location, byte[]>> sentNotes = new LinkedHashMap<>();

  private final Location root;
  private final Map<LoadLine, Set<Integer>> joined = new HashMap<>();
  private static final ThreadLocal<Run> CURRENT = new ThreadLocal<>();

  Lake(Location root, long seed) {
    this.root = root;
    actors = new Actors(seed);
    actors.watcher = this::saw;
  }

  private void saw(String method, Location target) throws IOException {
    boolean endsANote = method.equals("create") && target.toString().contains("/_permacode/ended/");
    if (endsANote && CURRENT.get() != null && hasSent(CURRENT.get(), Note.parse(target.name()))) {
      return;
    }
    boolean deletesANote =
        endsANote || (method.equals("delete") && Note.parse(target.name()) != null);
    boolean finishes = method.equals("create") && target.toString().contains("/_permacode/done/");
    if ((deletesANote || finishes) && CURRENT.get() != null) {
      CURRENT.get().isLeaving = true;
      CURRENT.get().leftAt = Math.min(CURRENT.get().leftAt, actors.time);
    } else if (method.equals("create") && target.name().startsWith("_forget_")) {
      Note note = Note.parse(target.name());
      LoadLine emptying =
          LoadLine.of("--append --id %s --revision %d".formatted(note.label(), note.revision()));
      if (!begun.contains(emptying)) {
        begun.add(emptying);
      }
    } else if (method.equals("create")
        && Note.parse(target.name()) != null
        && CURRENT.get() != null) {
      CURRENT.get().firstNoteAt = Math.min(CURRENT.get().firstNoteAt, actors.time);
      try (InputStream in = Channels.newInputStream(target.open())) {
        sentNotes
            .computeIfAbsent(CURRENT.get(), _ -> new LinkedHashMap<>())
            .put(target, in.readAllBytes());
      }
    } else if (method.matches("delete|publish") && isData(target.name())) {
      assertThatCode(afterChange::run).doesNotThrowAnyException();
    }
  }

  private boolean hasSent(Run run, Note like) {
    return sentNotes.getOrDefault(run, Map.of()).keySet().stream()
        .anyMatch(note -> Note.parse(note.name()).run().equals(like.run()));
  }

  /** Brings back some of the notes of a run that has ended. */
  void repeatNotesOf(Run run) throws IOException {
    for (var note : sentNotes.getOrDefault(run, Map.of()).entrySet()) {
      if (actors.random.nextBoolean()) {
        var _ = note.getKey().create(Audience.EVERYONE, note.getValue());
      }
    }
  }

  Location at(String name) {
    return actors.stepped(root.resolve(name));
  }

  List<Run> start(LoadLine line) {
    return IntStream.range(0, line.parts()).mapToObj(part -> start(line, part)).toList();
  }

  Run start(LoadLine line, int part) {
    Run run = new Run(line, part);
    runs.add(run);
    run.actor = actors.start(true, () -> carryOut(run));
    return run;
  }

  /** Leaves what a release before revisions did for that line. */
  void plantEarlier(LoadLine line) throws IOException {
    List<String> files = new ArrayList<>();
    for (Row row : line.rows()) {
      String file = row.folder() + "/" + row.name() + ".txt";
      put(file, "%s %03d".formatted(row.bytes(), begun.size()));
      files.add("\"%s\":5".formatted(file.substring(line.out().length() + 1)));
    }
    earlierManifest(line.id(), "\"files\":{" + String.join(",", files) + "}");
    begun.add(line);
    runs.add(new Run(line, 0));
    runs.getLast().hasCommitted = true;
    runs.getLast().error = "";
  }

  void earlierManifest(String id, String fields) throws IOException {
    put(
        "out/_permacode-" + id + ".json",
        """
        {"format":1,"version":1,"code_columns":[],%s,
         "job":{"command":"load","dictionary":"d","dictionary_identity":"%s","id":"%s","part":0,"parts":1}}
        """
            .formatted(fields, LoadLine.IDENTITY, id));
  }

  private void put(String file, String text) throws IOException {
    assertThat(root.resolve(file).create(Audience.EVERYONE, text.getBytes(UTF_8))).isTrue();
  }

  /** Runs all of its parts to their ends. Returns their errors, so nothing if all went well. */
  String alone(LoadLine line) {
    List<Run> parts = start(line);
    actors.finish();
    return parts.stream().map(part -> part.error).distinct().collect(Collectors.joining());
  }

  private void carryOut(Run run) throws Exception {
    CURRENT.set(run);
    OutputRequest request = run.line.request(run.part);
    try (FolderOutlet outlet = FolderOutlet.begin(at(run.line.out()), request, List.of(), actors)) {
      LoadLine line =
          run.line.with(outlet.request.revision().number(), run.line.parts(), run.line.rows());
      run.line = line;
      run.began = run.firstNoteAt;
      if (!begun.contains(line)) {
        begun.add(line);
      }

      List<Row> rows = line.rowsOf(run.part);
      int author = begun.indexOf(line);
      if (!line.isBitmap() && !rows.isEmpty()) {
        outlet.checkApart(line.inputs(run.part));
        run.listedAt = actors.time;
      }
      try (Output output = outlet.open(line.plan(run.part), new SpareCores(actors, 0))) {
        run.hasSurveyed = true;
        output.write(
            output.commit(() -> commit(run)),
            (file, to) -> {
              to.out().write("%s %03d".formatted(rows.get(file).bytes(), author).getBytes(UTF_8));
              return 1;
            });
      }
      run.error = "";
    } catch (PermacodeException e) {
      assertThat(e.kind()).as(e.getMessage()).isNotEqualTo(PermacodeException.Kind.DAMAGED);
      run.error = e.getMessage();
    } catch (IOException e) {
      assertThat(e).hasMessage("The store is busy");
      run.error = e.toString();
    }
    afterChange.run();
  }

  private Mark commit(Run run) {
    if (actors.random.nextDouble() < outageRate) {
      throw PermacodeException.unavailable("The cluster is down.");
    }
    Set<Integer> parts = joined.computeIfAbsent(run.line, _ -> new HashSet<>());
    parts.add(run.part);
    for (int waits = 0; parts.size() < run.line.parts(); waits++) {
      if (waits == WAIT_FOR_PARTS) {
        throw PermacodeException.unavailable("A part never came.");
      }
      actors.sleep(Duration.ofNanos(20));
    }
    run.hasCommitted = true;
    run.committedAt = actors.time;
    return LoadLine.MARK;
  }

  /** As a user or a bucket's rule does, at one moment. Returns whether there was anything. */
  boolean delete(String path) throws IOException {
    boolean wasThere = root.resolve(path).status() != null;
    for (String name :
        root.resolve(path).isFolder() ? root.resolve(path).names() : Set.<String>of()) {
      var _ = delete(path + "/" + name);
    }
    root.resolve(path).delete();
    return wasThere;
  }

  /** The lines of which every part has exited with 0. */
  Set<LoadLine> confirmed() {
    Map<LoadLine, Set<Integer>> done = new HashMap<>();
    runs.stream()
        .filter(Run::succeeded)
        .forEach(run -> done.computeIfAbsent(run.line, _ -> new HashSet<>()).add(run.part));
    done.entrySet().removeIf(line -> line.getValue().size() < line.getKey().parts());
    return done.keySet();
  }

  /** What a program that knows nothing of manifests sees at this moment. */
  List<Written> plainFiles() throws IOException {
    List<Written> files = new ArrayList<>();
    for (String folder : FOLDERS) {
      for (String name : root.resolve(folder).names()) {
        if (isData(name) && !isEmptyBitmap(root.resolve(folder).resolve(name))) {
          String[] text = textOf(root.resolve(folder).resolve(name).open());
          files.add(
              new Written(rowOf(folder + "/" + name, text), begun.get(Integer.parseInt(text[1]))));
        }
      }
    }
    return files;
  }

  private static boolean isData(String name) {
    return name.endsWith(".txt") || name.endsWith(".roaring");
  }

  private static boolean isEmptyBitmap(Location file) throws IOException {
    return textOf(file.open())[0].equals("\0".repeat(Long.BYTES));
  }

  /** What {@code bitmap} would read. It fails if that would be refused. */
  List<Row> read(String top) throws IOException {
    List<Row> rows = new ArrayList<>();
    for (InputFile file : Selection.of(at(top)).codes().files()) {
      if (file.listed() != null && !file.listed().matches(file.source())) {
        throw PermacodeException.invalid(file.name() + " was changed.");
      }
      rows.add(rowOf(top + "/" + file.name(), textOf(file.source().open())));
    }
    return rows.stream().sorted().toList();
  }

  private static Row rowOf(String path, String[] text) {
    int slash = path.lastIndexOf('/');
    String name =
        path.substring(slash + 1, slash + 2) + (path.endsWith(".roaring") ? ".roaring" : "");
    return new Row(path.substring(0, slash), name, text[0]);
  }

  private static String[] textOf(SeekableByteChannel file) throws IOException {
    try (InputStream in = Channels.newInputStream(file)) {
      return new String(in.readAllBytes(), UTF_8).split(" ", -1);
    }
  }

  /** The files of all notes, or of all drafts. */
  List<Location> records(String area) throws IOException {
    List<Location> files = new ArrayList<>();
    for (String folder : FOLDERS) {
      String path = folder + "/" + OutputFolder.RECORDS + "/" + area;
      root.resolve(path).names().forEach(name -> files.add(at(path + "/" + name)));
    }
    return files;
  }
}
