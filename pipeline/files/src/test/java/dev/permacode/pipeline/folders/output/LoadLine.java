package dev.permacode.pipeline.folders.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.client.Mark;
import dev.permacode.formats.Source;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Inputs;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.OutputPlan;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.folders.input.Selection;
import dev.permacode.pipeline.folders.manifest.Revision;
import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;

/**
 * One command line with its inputs, for tests that need no cluster.
 *
 * @param out such as {@code out} or {@code out/eu}
 * @param revision that a bitmap's run has taken, or 0 before it has begun
 * @param from the folder of its inputs. A {@code #} and a word may follow, to tell tries apart.
 */
record LoadLine(
    String out,
    String id,
    long revision,
    boolean appends,
    boolean overwrites,
    String command,
    String from,
    int parts,
    SortedSet<Row> rows) {
  static final String IDENTITY = "0123456789abcdef";
  static final String COPY = "C";
  static final Mark MARK = Mark.ofFirstRelease(IDENTITY, 1);

  /** One file. All have the same size, so that nothing can be told by sizes. */
  record Row(String folder, String name, String bytes) implements Comparable<Row> {
    @Override
    public int compareTo(Row other) {
      return toString().compareTo(other.toString());
    }

    /** Whether files of other names may have the same bytes. */
    boolean isCopy() {
      return bytes.equals(COPY);
    }

    String input() {
      return (isCopy() ? COPY : name) + bytes;
    }

    boolean isAt(Row other) {
      return folder.equals(other.folder) && name.equals(other.name);
    }

    @Override
    public String toString() {
      return folder + "/" + name + (bytes.equals("x") ? "" : "=" + bytes);
    }
  }

  /** From words such as {@code a b=y eu/c --id h --revision 2 --append --out out/eu}. */
  static LoadLine of(String line) {
    List<String> words = List.of(line.split(" "));
    BinaryOperator<String> option =
        (name, usual) -> words.contains(name) ? words.get(words.indexOf(name) + 1) : usual;
    String out = option.apply("--out", "out");
    SortedSet<Row> rows = new TreeSet<>();
    for (String word : words.stream().takeWhile(each -> !each.startsWith("--")).toList()) {
      String[] file = (word + "=x").split("=", -1);
      String path = out + "/" + file[0];
      int slash = path.lastIndexOf('/');
      rows.add(new Row(path.substring(0, slash), path.substring(slash + 1), file[1]));
    }
    return new LoadLine(
        out,
        option.apply("--id", ""),
        Long.parseLong(option.apply("--revision", "1")),
        words.contains("--append"),
        words.contains("--overwrite"),
        option.apply("--command", "load"),
        option.apply("--from", "in"),
        Integer.parseInt(option.apply("--parts", "1")),
        rows);
  }

  LoadLine with(long newRevision, int newParts, SortedSet<Row> newRows) {
    return new LoadLine(
        out, id, newRevision, appends, overwrites, command, from, newParts, newRows);
  }

  static boolean isUnder(String folder, String top) {
    return folder.equals(top) || folder.startsWith(top + "/");
  }

  /** Whether it replaces the files that an id wrote into a folder at a revision. */
  boolean outranks(String folder, String owner, long other) {
    return isUnder(folder, out) && other < revision && (!appends || owner.equals(id));
  }

  OutputRequest request(int part) {
    Set<OutputRequest.Option> options = EnumSet.of(OutputRequest.Option.NO_SYNC);
    if (appends) {
      options.add(OutputRequest.Option.APPEND);
    }
    if (overwrites) {
      options.add(OutputRequest.Option.OVERWRITE);
    }
    return new OutputRequest(command(), new Revision(id, revision), new Part(part, parts), options)
        .withPaths(List.of(OutputRequest.digestOf(newLanding())));
  }

  boolean isBitmap() {
    return command.equals("bitmap");
  }

  private String nameOf(Row row) {
    return (row.folder + "/").substring(out.length() + 1)
        + row.name
        + (row.name.contains(".") ? "" : ".txt");
  }

  /** A partition's own run reads the files that a backfill from the same folder finds below it. */
  private Location newLanding() {
    return new ObjectStore().at("/" + from.replaceAll("#.*", "") + "/" + out);
  }

  private Location land(int part) throws IOException {
    Location landing = newLanding();
    for (Row row : rowsOf(part)) {
      var _ = landing.resolve(nameOf(row)).create(Audience.EVERYONE, row.input().getBytes(UTF_8));
    }
    return landing;
  }

  Inputs inputs(int part) throws IOException {
    return Selection.of(land(part)).codes();
  }

  List<Row> rowsOf(int part) {
    List<Row> all = List.copyOf(rows);
    return IntStream.range(0, all.size())
        .filter(i -> i % parts == part)
        .mapToObj(all::get)
        .toList();
  }

  OutputPlan plan(int part) throws IOException {
    Location landing = land(part);
    List<OutputPlan.File> files = new ArrayList<>();
    for (Row row : rowsOf(part)) {
      String name = nameOf(row);
      Location input = landing.resolve(name);
      InputFile file = new InputFile(name, new Source(input, name), input, null);
      files.add(new OutputPlan.File(name, List.of(file), OutputPlan.NewColumns.NONE));
    }
    Job job =
        new Job(
            command(),
            "d",
            IDENTITY,
            // Each try at such a load has a random id.
            id.isEmpty() && parts > 1 ? from : new Revision(id, revision).loadId(),
            part,
            parts,
            Optional.empty(),
            Optional.empty(),
            Optional.of(""));
    return new OutputPlan(job, files);
  }

  @Override
  public String toString() {
    return "%s %s --out %s --id '%s' --revision %d --parts %d%s"
        .formatted(command(), rows, out, id, revision, parts, appends ? " --append" : "");
  }
}
