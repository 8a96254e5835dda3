package dev.permacode.pipeline.tasks;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Snapshot;
import dev.permacode.formats.Destination;
import dev.permacode.formats.Formats;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.Source;
import dev.permacode.formats.bitmap.Bitmap;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.formats.parquet.BitmapColumn;
import dev.permacode.formats.parquet.BitmapTableWriter;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.Decoding;
import dev.permacode.pipeline.counts.BitmapTables;
import dev.permacode.pipeline.counts.Groupings;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Inputs;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.Outlet;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.dataset.OutputPlan;
import dev.permacode.pipeline.folders.input.Selection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;

/**
 * Copies bitmaps, or tables of them, into a folder that has a dictionary's mark, on the user's word
 * that their codes are its own. All that it can check is that none reaches outside the dictionary.
 */
public record MarkBitmapsTask(Selection selection, Target target, Outlet outlet)
    implements Task<MarkTask.Result> {
  @Override
  public MarkTask.Result run(Means means) throws IOException, InterruptedException {
    Inputs inputs = selection.codes().requireFiles();
    outlet.checkApart(inputs);
    List<InputFile> bitmaps = inputs.checked();
    boolean areTables = BitmapTables.areAmong(bitmaps, BitmapTableWriter.COLUMN);
    for (InputFile file : bitmaps) {
      if (areTables
          ? !BitmapColumn.isParquet(file.source())
          : BitmapFormat.of(file.name()) == null) {
        throw file.source()
            .invalid(
                areTables
                    ? "it is not a table of bitmaps, as the other files are."
                    : "it is not a bitmap. Check a table with --column, and no --assume-same.");
      }
    }
    Dictionary dictionary = target.dictionary().get();
    Snapshot snapshot = dictionary.latest();
    List<Column> tables =
        areTables ? Column.open(bitmaps, BitmapTableWriter.COLUMN, ReadOptions.DEFAULT) : List.of();
    List<OutputPlan.File> files =
        areTables
            ? tables.stream().map(Column::markedCopy).toList()
            : bitmaps.stream()
                .map(
                    file ->
                        new OutputPlan.File(file.name(), List.of(file), OutputPlan.NewColumns.NONE))
                .toList();
    Job job =
        Job.read("mark", dictionary, "bitmaps")
            .withBy(areTables ? Optional.empty() : Groupings.ofCopies(bitmaps));
    LongAdder codes = new LongAdder();
    try (Output out = outlet.open(new OutputPlan(job, files), means.cores())) {
      means.progress().show("Marking");
      out.write(
          snapshot.mark(),
          (file, to) ->
              areTables
                  ? copyTable(tables.get(file), snapshot, to, codes)
                  : copyBitmap(bitmaps.get(file), snapshot, to, codes));
    }
    return new MarkTask.Result(snapshot.mark(), codes.sum());
  }

  /** Returns how many members it has. */
  private static long copyBitmap(InputFile file, Snapshot snapshot, Destination to, LongAdder codes)
      throws IOException {
    Bitmap bitmap = BitmapFormat.read(file.source());
    Decoding.checkWithin(snapshot, bitmap, file.source().name());
    to.out().write(Objects.requireNonNull(BitmapFormat.of(file.name())).write(bitmap));
    codes.add(bitmap.count());
    return bitmap.count();
  }

  /** Returns how many rows it has. */
  private static long copyTable(Column table, Snapshot snapshot, Destination to, LongAdder codes)
      throws IOException {
    Source source = table.source();
    BitmapColumn column = new BitmapColumn(source, BitmapTableWriter.COLUMN);
    long rows = 0;
    for (int section = 0; section < table.input().sections(); section++) {
      long count = column.rows(section);
      try (BitmapColumn.Cells cells = column.read(section)) {
        for (long row = 0; row < count; row++) {
          ByteBuffer cell = cells.at(row);
          Bitmap bitmap = cell == null ? Bitmap.of() : BitmapFormat.readCell(cell, source);
          if (bitmap == null) {
            throw source.invalid("a cell is damaged, or is not a Roaring bitmap.");
          }
          Decoding.checkWithin(snapshot, bitmap, source.name());
          codes.add(bitmap.count());
        }
      }
      rows += count;
    }
    Formats.copyMarked(source, BitmapTableWriter.COLUMN, to);
    return rows;
  }
}
