package dev.permacode.pipeline.counts;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.Sha256;
import dev.permacode.formats.parquet.BitmapColumn;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.folders.input.Listed;
import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.pipeline.support.Json;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The files of one output that a table sums up. A reader that works out the same from the folder's
 * manifests can tell whether the table is stale. docs/tables.md gives the layout.
 *
 * @param id empty for files that no manifest lists
 * @param revision 0 for those, and for an output from before revisions
 * @param digest of a line for each file, with its name, its size and its checksum
 */
record MadeFrom(String folder, String id, long revision, int files, String digest) {
  private record Output(String folder, String id, long revision) {}

  /** In an order that does not depend on that of the files. */
  static List<MadeFrom> of(List<InputFile> files) throws IOException {
    Map<Output, List<String>> lines =
        new TreeMap<>(
            Comparator.comparing(Output::folder)
                .thenComparing(Output::id)
                .thenComparingLong(Output::revision));
    Map<Location, String> realFolders = new HashMap<>();
    for (InputFile file : files) {
      Location real = file.real();
      if (file.listed() instanceof Listed listed) {
        if (!realFolders.containsKey(listed.folder())) {
          realFolders.put(listed.folder(), listed.folder().real().toString());
        }
        Output output = outputOf(listed, Objects.requireNonNull(realFolders.get(listed.folder())));
        lines.computeIfAbsent(output, _ -> new ArrayList<>()).add(lineOf(listed.name(), file));
      } else if (real != null) {
        Output output = new Output(String.valueOf(real.parent()), "", 0);
        lines.computeIfAbsent(output, _ -> new ArrayList<>()).add(lineOf(real.name(), file));
      }
    }
    List<MadeFrom> all = new ArrayList<>();
    lines.forEach(
        (output, own) ->
            all.add(
                new MadeFrom(
                    output.folder, output.id, output.revision, own.size(), digestOf(own))));
    return all;
  }

  /** The outputs of all of the files that have some of these. */
  static List<MadeFrom> ofOutputsWith(List<InputFile> some, List<InputFile> all)
      throws IOException {
    Set<Output> wanted = of(some).stream().map(MadeFrom::output).collect(Collectors.toSet());
    return of(all).stream().filter(it -> wanted.contains(it.output())).toList();
  }

  /**
   * What stays the same when another machine has the output at another path: the digest, and the
   * folders like {@code dt=mon} in the path, which are columns of its rows.
   */
  String portableName() {
    return Arrays.stream(folder.split("/"))
        .filter(name -> name.contains("="))
        .collect(Collectors.joining("/", digest + "/", ""));
  }

  private Output output() {
    return new Output(folder, id, revision);
  }

  record Listing(List<MadeFrom> outputs) {}

  static List<MadeFrom> listedIn(InputFile table) {
    try {
      String json = "{\"outputs\":" + BitmapColumn.madeFrom(table.source()).orElse("null") + "}";
      return Json.parse(table.source().name(), json.getBytes(UTF_8), 0, Listing.class).outputs;
    } catch (PermacodeException byAnotherWriter) {
      throw table
          .source()
          .invalid(
              "it doesn't say exactly what it sums up, so --made-from can't be checked. Make it again with this release's 'permacode bitmap'.");
    }
  }

  private static Output outputOf(Listed listed, String folder) {
    return switch (listed.manifest().place()) {
      case Manifest.Revised place ->
          new Output(folder, place.revision().id(), place.revision().number());
      case Manifest.Earlier place -> new Output(folder, place.id(), 0);
    };
  }

  /** A file with no checksum in a manifest goes by its time, which spares reading all of it. */
  private static String lineOf(String name, InputFile file) {
    String checksum = file.listed() == null ? null : file.listed().checksum();
    Object stamp = checksum == null ? file.source().firstSeen().changed().toEpochMilli() : checksum;
    return name + "\t" + file.source().sizeBytes() + "\t" + stamp + "\n";
  }

  private static String digestOf(List<String> lines) {
    List<String> sorted = new ArrayList<>(lines);
    sorted.sort(Comparator.comparing(line -> line.getBytes(UTF_8), Arrays::compareUnsigned));
    return Sha256.hexOf(String.join("", sorted).getBytes(UTF_8));
  }
}
