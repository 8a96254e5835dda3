package dev.permacode.pipeline.counts;

import dev.permacode.core.env.Spool;
import dev.permacode.core.wire.Codec;
import dev.permacode.core.wire.Tag;
import dev.permacode.formats.bitmap.Bitmap;
import dev.permacode.formats.bitmap.BitmapFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Some of the sets that one process has made of its share of the files, as they travel. */
public record PartialSets(@Tag(1) List<Cell> cells, @Tag(2) long rows, @Tag(3) long nulls) {
  private static final int BLOCK_BYTES = 1 << 20;

  /** Some members of a group, which has a name in each column. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record Cell(@Tag(1) List<Name> group, @Tag(2) byte[] bitmap) {}

  /** Empty for a null. */
  public record Name(@Tag(1) Optional<byte[]> bytes) {}

  /** Builds the sets, and returns what gives them out as blocks. */
  public static Consumer<Consumer<byte[]>> of(GroupedSets sets, GroupKeys keys, Spool spool)
      throws IOException, InterruptedException {
    long dictionary = sets.dictionary().tag();
    Map<Integer, List<Supplier<byte[]>>> built =
        sets.build(
            set ->
                (set.pieces().isEmpty() ? List.of(Bitmap.of()) : set.pieces())
                    .stream()
                        .map(piece -> spool.keep(BitmapFormat.writeCell(piece, dictionary)))
                        .toList());
    GroupLabels labels = keys.labels();
    return blocks -> {
      List<Cell> cells = new ArrayList<>();
      long bytes = 0;
      for (var group : built.entrySet()) {
        List<Name> names =
            IntStream.range(0, labels.columns())
                .mapToObj(column -> labels.of(group.getKey(), column))
                .map(it -> new Name(Optional.ofNullable(it.name())))
                .toList();
        for (Supplier<byte[]> piece : group.getValue()) {
          cells.add(new Cell(names, piece.get()));
          bytes +=
              cells.getLast().bitmap.length
                  + names.stream()
                      .flatMap(it -> it.bytes.stream())
                      .mapToLong(name -> name.length)
                      .sum();
          if (bytes >= BLOCK_BYTES) {
            blocks.accept(Codec.encode(PartialSets.class, new PartialSets(cells, 0, 0)));
            cells.clear();
            bytes = 0;
          }
        }
      }
      blocks.accept(
          Codec.encode(PartialSets.class, new PartialSets(cells, sets.rows(), sets.nulls())));
    };
  }
}
