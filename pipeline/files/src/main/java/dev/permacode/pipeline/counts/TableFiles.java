package dev.permacode.pipeline.counts;

import dev.permacode.client.Mark;
import dev.permacode.core.env.Spool;
import dev.permacode.formats.Destination;
import dev.permacode.formats.bitmap.Bitmap;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.formats.bitmap.LargeBitmap;
import dev.permacode.formats.parquet.BitmapTableWriter;
import dev.permacode.pipeline.dataset.GroupColumn;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.NamedMark;
import dev.permacode.pipeline.dataset.OutputPlan;
import dev.permacode.pipeline.support.Json;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Lays groups' bitmaps out as the files of one table, in the order of the groups. */
public final class TableFiles {
  /** A file is read by one core. */
  private static final long FILE_BYTES = 16 << 20;

  private record Cell(Supplier<byte[]> bytes, int length) {
    BitmapTableWriter.Row of(int group, GroupLabels labels) {
      return new BitmapTableWriter.Row(column -> labels.of(group, column).name(), bytes, length);
    }
  }

  private final List<List<BitmapTableWriter.Row>> files = new ArrayList<>();
  private final BitmapTableWriter writer;
  private final Map<String, NamedMark> groupCodes = new TreeMap<>();
  private final int groups;

  public TableFiles(GroupedSets sets, GroupKeys keys, List<InputFile> from, Spool spool)
      throws IOException, InterruptedException {
    Map<String, String> marks = new TreeMap<>();
    keys.columns().forEach(by -> by.mark().ifPresent(mark -> marks.put(by.column(), mark)));
    marks.forEach((column, mark) -> groupCodes.put(column, new NamedMark("", Mark.parse(mark))));
    List<String> names = keys.columns().stream().map(GroupColumn::column).toList();
    writer = new BitmapTableWriter(names, marks, Json.of(MadeFrom.of(from)));

    Parallel.Pending<GroupLabels> ranking = Parallel.start(keys::labels);
    long dictionary = sets.dictionary().tag();
    Map<Integer, List<Cell>> cells = sets.build(set -> cut(set, dictionary, spool));
    groups = cells.size();
    GroupLabels labels = ranking.get();
    List<BitmapTableWriter.Row> rows =
        IntStream.of(labels.inOrder(_ -> true))
            .parallel()
            .boxed()
            .flatMap(
                group ->
                    cells.getOrDefault(group, List.of()).stream()
                        .map(cell -> cell.of(group, labels)))
            .toList();
    files.add(new ArrayList<>());
    long bytesInLast = 0;
    for (BitmapTableWriter.Row row : rows) {
      if (bytesInLast >= FILE_BYTES) {
        files.add(new ArrayList<>());
        bytesInLast = 0;
      }
      files.getLast().add(row);
      bytesInLast += row.bitmapBytes();
    }
  }

  private static List<Cell> cut(LargeBitmap set, long dictionary, Spool spool) {
    List<Cell> cells = new ArrayList<>(1);
    for (Bitmap piece : set.pieces().isEmpty() ? List.of(Bitmap.of()) : set.pieces()) {
      byte[] bytes = BitmapFormat.writeCell(piece, dictionary);
      cells.add(new Cell(spool.keep(bytes), bytes.length));
    }
    return cells;
  }

  /** Leaves out the empty bitmap that an input with no rows and no groups gives. */
  public void clear() {
    files.getFirst().clear();
  }

  public int groups() {
    return groups;
  }

  public List<OutputPlan.File> plan(List<InputFile> from, boolean isMarked) {
    List<String> added = List.of(BitmapTableWriter.COLUMN);
    var columns = new OutputPlan.NewColumns(added, isMarked ? added : List.of());
    return IntStream.range(0, files.size())
        .mapToObj(file -> "bitmaps-%05d.parquet".formatted(file))
        .map(name -> new OutputPlan.File(name, from, columns, groupCodes, null))
        .toList();
  }

  /** Returns how many rows the file has. */
  public long write(int file, Destination to) throws IOException {
    writer.write(files, file, to);
    return files.get(file).size();
  }
}
