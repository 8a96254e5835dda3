package dev.permacode.core.strings;

import dev.permacode.core.Bytes;

/** The strings of a uniform block with no labels, which are used where they lie. */
record EvenKeys(Shapes table, byte[] block, int start, int count) {
  private static final int KEYS_AT_ONCE = 256;

  Shape shape() {
    return table.shapes[0];
  }

  int startOf(int index) {
    return start + index * shape().packedLength;
  }

  /** Adds one string to a list. */
  void unpack(int index, Strings into) {
    int at = into.extend(shape().length);
    shape().unpack(block, startOf(index), into.bytes(), at);
  }

  /** Adds the strings {@code from} to {@code to} to a list. */
  void unpack(int from, int to, Strings into) {
    // Words and vectors would be read past the block's end.
    int withSlack = (block.length - Strings.SLACK - start) / Math.max(1, shape().packedLength);
    int together = Math.max(0, Math.min(to, withSlack) - from);
    int at = into.totalBytes();
    into.reserve(to - from, (to - from) * shape().length);
    into.extendEvenly(together, shape().length);
    Kernels.Packing kernel = table.packingFor(together);
    if (kernel == null || !kernel.unpackEven(block, startOf(from), together, into.bytes(), at)) {
      unpackInSteps(from, together, into.bytes(), at);
    }
    for (int index = from + together; index < to; index++) {
      unpack(index, into);
    }
  }

  private void unpackInSteps(int first, int strings, byte[] target, int at) {
    int batch = Math.min(Strings.STRIDE / 4, strings);
    int[] sources = new int[batch];
    int[] targets = new int[batch];
    long[] scratch = new long[batch];
    for (int done = 0; done < strings; done += batch) {
      for (int i = 0; i < batch; i++) {
        sources[i] = startOf(first + done + i);
        targets[i] = at + (done + i) * shape().length;
      }
      shape().unpack(block, sources, target, targets, Math.min(batch, strings - done), scratch);
    }
  }

  byte[] toBlock() {
    byte[] whole = Packer.emptyUniform(table, 0, count);
    int length = count * shape().packedLength;
    System.arraycopy(block, start, whole, whole.length - PackedBlock.PADDING - length, length);
    return whole;
  }

  /** A block of the strings {@code chosen[from]} to {@code chosen[to - 1]}. */
  byte[] select(int[] chosen, int from, int to) {
    byte[] selected = Packer.emptyUniform(table, 0, to - from);
    int at = selected.length - PackedBlock.PADDING - (to - from) * shape().packedLength;
    copyInSteps(chosen, from, to, selected, at);
    return selected;
  }

  /** Puts those keys end to end. */
  void copyInSteps(int[] chosen, int from, int to, byte[] into, int at) {
    for (int first = from; first < to; first += KEYS_AT_ONCE) {
      copy(
          chosen,
          first,
          Math.min(to, first + KEYS_AT_ONCE),
          into,
          at + (first - from) * shape().packedLength);
    }
  }

  private void copy(int[] chosen, int from, int to, byte[] into, int at) {
    int stride = shape().packedLength;
    if (isFewWords()) {
      for (int word = 0; word < stride; word += Long.BYTES) {
        int inKey = Math.min(word, stride - Long.BYTES);
        copyWords(start + inKey, chosen, from, to, into, at + inKey);
      }
    } else {
      for (int i = from; i < to; i++) {
        Bytes.copy(block, startOf(chosen[i]), into, at + (i - from) * stride, stride);
      }
    }
  }

  /** Such keys are quickest taken a word of each at a time. */
  boolean isFewWords() {
    return shape().packedLength >= Long.BYTES && shape().packedLength <= 4 * Long.BYTES;
  }

  private void copyWords(int firstWord, int[] chosen, int from, int to, byte[] into, int first) {
    byte[] keys = block;
    int stride = shape().packedLength;
    for (int i = from, at = first; i < to; i++, at += stride) {
      Bytes.setLong(into, at, Bytes.getLong(keys, firstWord + chosen[i] * stride));
    }
  }
}
