package dev.permacode.pipeline.counts;

import dev.permacode.core.DictionaryTag;
import dev.permacode.core.env.Spool;
import dev.permacode.core.wire.Codec;
import dev.permacode.formats.Columns;
import dev.permacode.formats.Source;
import dev.permacode.formats.bitmap.Bitmap;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.formats.bitmap.LargeBitmap;
import dev.permacode.formats.parquet.BitmapColumn;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.Vouching;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Answers a question for each group of some tables' rows. Readers deal the cells out to partitions,
 * and then each partition is merged on its own. Cells spill to disk beyond a budget.
 */
public final class TableGrouping extends GroupedSets {
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final byte[] NO_CODES = BitmapFormat.ROARING.write(Bitmap.of());

  private final Question question;
  private final List<String> setNames;
  private final GroupKeys keys;
  private final Spool spool;
  private final long memoryBytes;
  private final List<CellPartition> partitions =
      IntStream.range(0, Dealer.PARTITIONS).mapToObj(CellPartition::new).toList();

  private TableGrouping(Question question, GroupKeys keys, Spool spool, long memoryBytes) {
    this.keys = keys;
    this.question = question;
    this.spool = spool;
    this.memoryBytes = memoryBytes;
    setNames = List.copyOf(question.sets().keySet());
  }

  public static TableGrouping read(
      BitmapTables tables, GroupKeys keys, Spool spool, long memoryBytes)
      throws IOException, InterruptedException {
    TableGrouping grouping = new TableGrouping(tables.question, keys, spool, memoryBytes);
    tables.origins().nameTo(grouping.dictionary());
    Parallel.forEach(tables.sections, section -> grouping.read(section, tables.filter, keys));
    tables.filter.checkTypesOfValues();
    keys.checkSpellings();
    return grouping;
  }

  /** Joins blocks of {@link PartialSets}. An error names the source. */
  public static TableGrouping merge(
      List<Supplier<byte[]>> blocks, GroupKeys keys, Spool spool, long memoryBytes, Source source)
      throws IOException, InterruptedException {
    TableGrouping grouping = new TableGrouping(Question.EVERY_ROW, keys, spool, memoryBytes);
    Function<ByteBuffer, Bitmap> reader =
        cell -> Objects.requireNonNull(BitmapFormat.readCell(cell, source));
    Parallel.forEach(
        blocks,
        block -> {
          PartialSets sets = Codec.decode(PartialSets.class, block.get());
          CellDealer dealer = new CellDealer(grouping.partitions, spool, reader);
          for (PartialSets.Cell cell : sets.cells()) {
            int group = keys.numberOf(cell.group());
            ByteBuffer bitmap = ByteBuffer.wrap(cell.bitmap());
            grouping.dictionary().add(DictionaryTag.atEndOf(bitmap), "a worker's share");
            dealer.add(group, 0, bitmap);
          }
          dealer.dealAll();
          grouping.rows.add(sets.rows());
          grouping.nulls.add(sets.nulls());
        });
    keys.checkSpellings();
    return grouping;
  }

  private void read(BitmapTables.Section section, RowFilter filter, GroupKeys keys)
      throws InterruptedException {
    Column column = section.column();
    Vouching vouching = keys.vouching(column);
    CellDealer dealer = new CellDealer(partitions, spool, cell -> parse(cell, column, vouching));
    try (BitmapColumn.Cells cells = section.cells().read(section.index());
        RowFilter.Reader sets = filter.new Reader(column.file(), section.index());
        GroupKeys.Reader groups = keys.new Reader(column.file(), section.index())) {
      for (int batch : section.batches()) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        sets.advance(batch);
        groups.advance(batch);
        for (int row = 0; row < batch; row++) {
          ByteBuffer cell = cells.next();
          if (cell == null) {
            nulls.increment();
            cell = ByteBuffer.wrap(NO_CODES);
          }
          for (int set = 0; set < setNames.size(); set++) {
            if (sets.isIn(set, row)) {
              dictionary().add(DictionaryTag.atEndOf(cell), column.source().name());
              dealer.add(groups.groupOf(row), set, cell);
            }
          }
        }
        rows.add(batch);
      }
    }
    dealer.dealAll();
  }

  private static Bitmap parse(ByteBuffer cell, Column column, Vouching vouching) {
    Bitmap bitmap = BitmapFormat.readCell(cell, column.source());
    if (bitmap == null) {
      throw column
          .source()
          .invalid(
              "a cell of the column %s is damaged, or is not a Roaring bitmap. Check --column."
                  .formatted(Columns.show(String.valueOf(column.input().columnName()))));
    }
    vouching.check(bitmap);
    return bitmap;
  }

  /** It leaves out the groups that have no row in any set. */
  @Override
  public <R> Map<Integer, R> build(Function<LargeBitmap, R> use)
      throws IOException, InterruptedException {
    Map<Integer, R> built = new ConcurrentHashMap<>(keys.count());
    double weight = partitions.stream().mapToLong(CellPartition::weight).sum();
    Parallel.forEach(
        partitions.stream()
            .filter(partition -> partition.weight() > 0)
            .sorted(Comparator.comparingLong(CellPartition::weight).reversed())
            .toList(),
        partition -> {
          // A sparse bitmap is twice as large in memory, and the unions need room too.
          double share = Math.max(1.0 / CORES, partition.weight() / weight) / 24;
          partition.merge(
              (long) (share * memoryBytes),
              (group, sets) ->
                  built.put(
                      group,
                      use.apply(
                          question.of().evaluate(name -> sets.apply(setNames.indexOf(name))))));
        });
    return built;
  }
}
