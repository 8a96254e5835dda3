package dev.permacode.pipeline.counts;

import dev.permacode.core.DictionaryTag;
import dev.permacode.core.env.Spool;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.wire.Codec;
import dev.permacode.formats.Columns;
import dev.permacode.formats.Source;
import dev.permacode.formats.bitmap.Bitmap;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.formats.bitmap.LargeBitmap;
import dev.permacode.formats.parquet.BitmapColumn;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.SoleDictionary;
import dev.permacode.pipeline.columns.Vouching;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
  private final List<CellPartition> partitions;

  private TableGrouping(
      Question question, SoleDictionary dictionary, GroupKeys keys, Spool spool, long memoryBytes) {
    super(dictionary);
    this.keys = keys;
    this.question = question;
    this.spool = spool;
    this.memoryBytes = memoryBytes;
    setNames = List.copyOf(question.sets().keySet());
    partitions =
        IntStream.range(0, Dealer.PARTITIONS)
            .mapToObj(number -> new CellPartition(number, setNames.size()))
            .toList();
  }

  public static TableGrouping read(
      BitmapTables tables, GroupKeys keys, Spool spool, long memoryBytes)
      throws IOException, InterruptedException {
    return read(tables, _ -> true, keys, spool, memoryBytes);
  }

  /** Reads the cells of only some of the question's sets. The others are empty. */
  static TableGrouping read(
      BitmapTables tables, Predicate<String> chosen, GroupKeys keys, Spool spool, long memoryBytes)
      throws IOException, InterruptedException {
    TableGrouping grouping =
        new TableGrouping(tables.question, tables.dictionary, keys, spool, memoryBytes);
    int[] sets =
        IntStream.range(0, grouping.setNames.size())
            .filter(set -> chosen.test(grouping.setNames.get(set)))
            .toArray();
    tables.origins().nameTo(grouping.dictionary());
    Parallel.forEach(tables.sections, section -> grouping.read(section, tables.filter, sets));
    tables.filter.checkTypesOfValues();
    keys.checkSpellings();
    return grouping;
  }

  /** Joins blocks of {@link PartialSets}. An error names the source. */
  public static TableGrouping merge(
      List<Supplier<byte[]>> blocks, GroupKeys keys, Spool spool, long memoryBytes, Source source)
      throws IOException, InterruptedException {
    TableGrouping grouping =
        new TableGrouping(Question.EVERY_ROW, new SoleDictionary(), keys, spool, memoryBytes);
    CellReader reader = cell -> Objects.requireNonNull(BitmapFormat.readCell(cell, source));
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

  private void read(BitmapTables.Section section, RowFilter filter, int[] chosen)
      throws InterruptedException {
    Column column = section.column();
    CellDealer dealer =
        new CellDealer(partitions, spool, new CellsOf(column, keys.vouching(column)));
    try (BitmapColumn.Cells cells = section.cells().read(section.rows().section());
        RowFilter.Reader sets = filter.new Reader(column.file(), section.rows());
        GroupKeys.Reader groups = keys.new Reader(column.file(), section.rows())) {
      long before = section.rows().rowsBefore();
      for (int batch : section.batches()) {
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        sets.advance(batch);
        groups.advance(batch);
        for (int row = sets.nextIn(0); row < batch; row = sets.nextIn(row + 1)) {
          ByteBuffer cell = null;
          for (int set : chosen) {
            if (sets.isIn(set, row)) {
              cell = cell != null ? cell : checked(cells.at(before + row), column);
              dealer.add(groups.groupOf(row), set, cell);
            }
          }
        }
        before += batch;
      }
      rows.add(section.rows().rows());
    }
    dealer.dealAll();
  }

  private ByteBuffer checked(@Nullable ByteBuffer cell, Column column) {
    if (cell == null) {
      nulls.increment();
      return ByteBuffer.wrap(NO_CODES);
    }
    dictionary().add(DictionaryTag.atEndOf(cell), column.source().name());
    return cell;
  }

  private record CellsOf(Column column, Vouching vouching) implements CellReader {
    @Override
    public Bitmap read(ByteBuffer cell) {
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

    @Override
    public void checkHighest(long code) {
      vouching.check(new Codes(new long[] {code}));
    }
  }

  /** It leaves out the groups that have no row in any set. */
  @Override
  public <R> Map<Integer, R> build(Function<LargeBitmap, R> use)
      throws IOException, InterruptedException {
    Map<Integer, R> built = new ConcurrentHashMap<>(keys.count());
    forEach((group, sets) -> built.put(group, use.apply(question.of().evaluate(sets))));
    return built;
  }

  /**
   * Gives each group that has a row its sets by their names, several at once. It can be called
   * once.
   */
  void forEach(BiConsumer<Integer, Function<String, LargeBitmap>> each)
      throws IOException, InterruptedException {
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
              (group, sets) -> each.accept(group, name -> sets[setNames.indexOf(name)]));
        });
  }
}
