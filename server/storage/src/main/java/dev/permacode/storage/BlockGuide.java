package dev.permacode.storage;

import dev.permacode.core.strings.BlockReader;
import dev.permacode.core.wire.ByteReader;
import dev.permacode.core.wire.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Repeats, in a slab's {@link Contents}, what each block says of where its keys are. So a string is
 * read by its ordinal in one read. Slabs from before format 4 have none, and their blocks are
 * asked.
 */
final class BlockGuide {
  static final BlockGuide NONE = new Builder().build();

  private static final int[] NO_OFFSETS = {};

  /** Each {@link BlockReader#outline} once. */
  private final byte[][] outlines;

  private final int[] outlineOfBlock;
  private final int[][] keyOffsets;

  /** Blocks share these, so a lookup seldom waits for memory to get one. */
  private final AtomicReferenceArray<@Nullable BlockReader> headers;

  private final boolean even;

  private BlockGuide(byte[][] outlines, int[] outlineOfBlock, int[][] keyOffsets) {
    this.headers = new AtomicReferenceArray<>(outlines.length);
    this.even = outlines.length > 0 && Arrays.stream(keyOffsets).allMatch(it -> it.length == 0);
    this.outlines = outlines;
    this.outlineOfBlock = outlineOfBlock;
    this.keyOffsets = keyOffsets;
  }

  boolean isEmpty() {
    return outlines.length == 0;
  }

  /** Whether it can place every string, with no read of a block's header or offsets. */
  boolean isEven() {
    return even;
  }

  /** The guide must not be empty. */
  BlockReader header(int block) {
    int outline = outlineOfBlock[block];
    BlockReader header = headers.get(outline);
    if (header == null) {
      header = BlockReader.ofOutline(outlines[outline]);
      headers.set(outline, header);
    }
    return header;
  }

  int[] keyOffsets(int block) {
    return isEmpty() ? NO_OFFSETS : keyOffsets[block];
  }

  /** Asked whenever a block is read whole, so a slab's check covers this too. */
  boolean isTrueOf(int block, byte[] packed) {
    return isEmpty()
        || (Arrays.equals(outlines[outlineOfBlock[block]], BlockReader.outline(packed))
            && Arrays.equals(keyOffsets[block], BlockReader.keyOffsets(packed)));
  }

  void write(ByteWriter out) {
    out.writeCount(outlines.length);
    for (byte[] outline : outlines) {
      out.writeCount(outline.length);
      out.writeBytes(outline, 0, outline.length);
    }
    out.writeVarints(outlineOfBlock);
    for (int[] offsets : keyOffsets) {
      int[] steps = new int[offsets.length];
      Arrays.setAll(steps, i -> offsets[i] - (i == 0 ? 0 : offsets[i - 1]));
      out.writeVarints(steps);
    }
  }

  static BlockGuide read(ByteReader in) {
    byte[][] outlines = new byte[in.readCount(in.remaining())][];
    Arrays.setAll(outlines, _ -> in.readBytes(in.readCount(in.remaining())));
    int[] outlineOfBlock = in.readVarints();
    int[][] keyOffsets = new int[outlineOfBlock.length][];
    for (int block = 0; block < keyOffsets.length; block++) {
      int[] steps = in.readVarints();
      for (int i = 1; i < steps.length; i++) {
        steps[i] += steps[i - 1];
      }
      keyOffsets[block] = steps.length == 0 ? NO_OFFSETS : steps;
    }
    return new BlockGuide(outlines, outlineOfBlock, keyOffsets);
  }

  static final class Builder {
    private final Map<ByteBuffer, Integer> outlines = new LinkedHashMap<>();
    private final IntStream.Builder outlineOfBlock = IntStream.builder();
    private final List<int[]> keyOffsets = new ArrayList<>();

    void add(byte[] block) {
      outlineOfBlock.add(
          outlines.computeIfAbsent(
              ByteBuffer.wrap(BlockReader.outline(block)), _ -> outlines.size()));
      keyOffsets.add(BlockReader.keyOffsets(block));
    }

    @SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole array.
    BlockGuide build() {
      return new BlockGuide(
          outlines.keySet().stream().map(ByteBuffer::array).toArray(byte[][]::new),
          outlineOfBlock.build().toArray(),
          keyOffsets.toArray(int[][]::new));
    }
  }
}
