package dev.permacode.pipeline.worker;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.PackedCodes;
import dev.permacode.formats.Batches;
import dev.permacode.pipeline.columns.Pass;
import dev.permacode.pipeline.columns.Table;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A file whose sections several workers have read. Each of them keeps its sections' codes, and one
 * fetches them all and writes the output.
 */
final class SplitFile {
  private static final int CODES_IN_A_BLOCK = KeptBlocks.USUAL_BYTES / Integer.BYTES;

  private record Place(String worker, WorkerReply.Kept codes) {}

  private SplitFile() {}

  /** Keeps the codes of a pass over some sections of one file: by section, and then by column. */
  static List<WorkerReply.Kept> keepCodes(Pass pass, Batch.Sections sections, KeptBlocks blocks)
      throws IOException, InterruptedException {
    int columns = pass.columns().size();
    return Parallel.map(
        IntStream.range(0, (sections.end() - sections.first()) * columns).boxed().toList(),
        i -> {
          try (Batches<Codes> codes = pass.columns().get(i % columns).codesOf(0, i / columns)) {
            return blocks.keep(into -> pack(codes, into));
          }
        });
  }

  private static void pack(Batches<Codes> batches, Consumer<byte[]> into) {
    LongBuffer block = LongBuffer.allocate(CODES_IN_A_BLOCK);
    for (Codes batch; (batch = batches.next()) != null; ) {
      if (block.remaining() < batch.count()) {
        into.accept(drain(block));
      }
      block.put(batch.array());
    }
    if (block.position() > 0) {
      into.accept(drain(block));
    }
  }

  private static byte[] drain(LongBuffer block) {
    long[] codes = new long[block.position()];
    block.get(0, codes).clear();
    return PackedCodes.pack(codes);
  }

  /** The output, given the pieces in the order of their sections. */
  static Output.Contents contentsOf(Table table, List<WorkerRequest.Piece> pieces, Peers peers) {
    List<Place> places = new ArrayList<>();
    for (WorkerRequest.Piece piece : pieces) {
      table
          .columns()
          .getFirst()
          .source()
          .addSeen(piece.made().checksums().stream().mapToInt(it -> it).toArray());
      piece.made().codes().forEach(codes -> places.add(new Place(piece.worker(), codes)));
    }
    int columns = table.columns().size();
    if (places.size() != columns * table.columns().getFirst().input().sections()) {
      throw table.columns().getFirst().source().changed();
    }
    return (_, to) -> {
      table
          .rewrite()
          .writeCodes(
              to, (column, section) -> fetch(places.get(section * columns + column), peers));
      return pieces.stream().mapToLong(piece -> piece.made().counts().getFirst().rows()).sum();
    };
  }

  private static Batches<Codes> fetch(Place place, Peers peers) {
    PrimitiveIterator.OfInt blocks = IntStream.range(0, place.codes.blocks()).iterator();
    return () -> {
      if (!blocks.hasNext()) {
        return null;
      }
      byte[] packed =
          peers.fetch(place.worker, new WorkerRequest.Fetch(place.codes.id(), blocks.nextInt()));
      return new Codes(PackedCodes.unpack(packed, PackedCodes.count(packed)));
    };
  }
}
