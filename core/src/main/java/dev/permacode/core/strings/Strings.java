package dev.permacode.core.strings;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A growing list of byte strings and nulls, laid end to end in one array. Not thread-safe. */
public final class Strings {
  public static final int MAX_VALUE_BYTES = 65_535;

  /** Spare bytes after the last value, so that any value can be read and written in vectors. */
  public static final int SLACK = 64;

  /**
   * Long loops run in pieces of this size: the JIT compiles a method that is called often sooner.
   */
  public static final int STRIDE = 1024;

  private static final int MAX_BYTES = Integer.MAX_VALUE - 64;

  private byte[] bytes;
  private int[] offsets;
  private int count;
  private @Nullable BitSet nulls;

  /** So many of the first values are known to be text, as are those in {@link #laterTexts}. */
  private int textsAtStart;

  private @Nullable BitSet laterTexts;

  /** The words of each value's {@link Label}, as far as any has one. */
  private long @Nullable [] labels;

  public Strings() {
    this(16, 256);
  }

  public Strings(int expectedCount, int expectedBytes) {
    bytes = new byte[expectedBytes + SLACK];
    offsets = new int[expectedCount + 1];
  }

  public static Strings of(List<? extends @Nullable String> values) {
    Strings strings = new Strings(values.size(), 16 * values.size());
    for (String value : values) {
      strings.add(value);
    }
    return strings;
  }

  public int count() {
    return count;
  }

  /** The array that holds every value. Adding a value may replace it. */
  public byte[] bytes() {
    return bytes;
  }

  public int totalBytes() {
    return offsets[count];
  }

  public int start(int index) {
    return offsets[index];
  }

  /** The value's length; 0 for a null. */
  public int length(int index) {
    return offsets[index + 1] - offsets[index];
  }

  public boolean allHaveLength(int from, int to, int length) {
    int[] starts = offsets;
    if (starts[to] - starts[from] != (to - from) * length) {
      return false;
    }
    int differing = 0;
    for (int i = from; i < to; i++) {
      differing |= (starts[i + 1] - starts[i]) ^ length;
    }
    return differing == 0;
  }

  public int nullCount() {
    return nulls == null ? 0 : nulls.cardinality();
  }

  public boolean isNull(int index) {
    return nulls != null && nulls.get(index);
  }

  /** The first null at or after an index, or the count if there is none. */
  public int nextNull(int from) {
    int next = nulls == null ? -1 : nulls.nextSetBit(from);
    return next < 0 ? count : next;
  }

  /** The value as text, with U+FFFD for bytes that are not UTF-8. */
  public @Nullable String text(int index) {
    return isNull(index) ? null : new String(bytes, start(index), length(index), UTF_8);
  }

  public void add(byte[] source, int offset, int length) {
    int start = append(length);
    System.arraycopy(source, offset, bytes, start, length);
  }

  /** Adds one of another list's values, which must not be null. */
  public void add(Strings source, int index) {
    int length = source.length(index);
    int start = extend(length);
    Bytes.copy(source.bytes, source.start(index), bytes, start, length);
    if (source.isText(index)) {
      markAsText(count - 1);
    }
    if (source.labels != null) {
      setLabel(count - 1, source.label(index));
    }
  }

  /**
   * Whether any value is imported or erased. A label goes wherever its value is copied or packed.
   */
  public boolean hasLabels() {
    return labels != null;
  }

  /** Its code is {@link Codes#NONE} if the value has no label. */
  public Label label(int index) {
    int at = index * Label.WORDS;
    return labels == null || at >= labels.length
        ? new Label(Codes.NONE, 0, 0)
        : Label.ofWords(labels[at], labels[at + 1], labels[at + 2]);
  }

  public void setLabel(int index, Label label) {
    int at = index * Label.WORDS;
    if (labels == null && label.code() == Codes.NONE && !label.erased()) {
      return;
    } else if (labels == null) {
      labels = new long[count * Label.WORDS];
    } else if (at >= labels.length) {
      labels = Arrays.copyOf(labels, Math.max(count * Label.WORDS, 2 * labels.length));
    }
    label.toWords(labels, at);
  }

  public boolean isErased(int index) {
    return labels != null && label(index).erased();
  }

  public void dropLabels() {
    labels = null;
  }

  /** Gives the values from an index on the labels of another list's. */
  void copyLabels(int first, Strings source) {
    for (int i = 0; source.labels != null && i < source.count; i++) {
      setLabel(first + i, source.label(i));
    }
  }

  /** Adds the text's UTF-8. Half a surrogate pair is refused: it would equal a question mark. */
  public void add(@Nullable String text) {
    if (text == null) {
      addNull();
      return;
    }
    byte[] encoded = text.getBytes(UTF_8);
    if (!new String(encoded, UTF_8).equals(text)) {
      throw PermacodeException.invalid("A value holds half of a UTF-16 surrogate pair.");
    }
    add(encoded, 0, encoded.length);
    markAsText(count - 1);
  }

  /** Says that the values so far are from a column of text, and not of bytes. Returns this. */
  public Strings markAsText() {
    textsAtStart = count;
    return this;
  }

  /** The same for one value. The mark goes with it through {@code add} and {@link #addAll}. */
  public void markAsText(int index) {
    if (index == textsAtStart) {
      textsAtStart++;
    } else {
      laterTexts = laterTexts == null ? new BitSet() : laterTexts;
      laterTexts.set(index);
    }
  }

  /** Whether the value was added as a {@link String}, or has been marked as text. */
  public boolean isText(int index) {
    return index < textsAtStart || (laterTexts != null && laterTexts.get(index));
  }

  public void addNull() {
    markNull(count);
    append(0);
  }

  private void markNull(int index) {
    if (nulls == null) {
      nulls = new BitSet();
    }
    nulls.set(index);
  }

  /** Adds a value for the caller to fill in, and returns where it starts in {@link #bytes}. */
  public int append(int length) {
    if (length < 0 || length > MAX_VALUE_BYTES) {
      throw PermacodeException.invalid(
          "A value has " + length + " bytes; the most allowed is " + MAX_VALUE_BYTES + ".");
    }
    return extend(length);
  }

  /** Like {@link #append}, for packed forms, which may be a little longer than any value. */
  int extend(int length) {
    int start = offsets[count];
    if (count + 1 == offsets.length || length > bytes.length - SLACK - start) {
      reserve(1, length);
    }
    offsets[++count] = start + length;
    return start;
  }

  /**
   * Adds up to {@code most} values that each follow their length (u32), and returns where it
   * stopped. It stops before a value that is too long, passes {@code end}, or needs more room.
   */
  public int addPrefixed(byte[] source, int start, int end, int most) {
    Kernels kernels = KernelSwitch.current();
    if (kernels != null) {
      return kernels.addPrefixed(source, start, end, most, this);
    }
    reserve(most, 0);
    int limit = (int) Math.min(end, (long) start + bytes.length - SLACK - offsets[count]);
    byte[] target = bytes;
    int[] ends = offsets;
    int added = count;
    int at = start;
    for (int last = added + most, size = ends[added]; added < last && at <= limit - 4; ) {
      int length = Bytes.getInt(source, at);
      if (length < 0 || length > Math.min(MAX_VALUE_BYTES, limit - at - 4)) {
        break;
      }
      System.arraycopy(source, at + 4, target, size, length);
      at += 4 + length;
      size += length;
      ends[++added] = size;
    }
    count = added;
    return at;
  }

  /** Adds a range of another list's values and nulls. */
  public void addAll(Strings source, int from, int to) {
    int start = offsets[count];
    int sourceStart = source.offsets[from];
    int length = source.offsets[to] - sourceStart;
    reserve(to - from, length);
    System.arraycopy(source.bytes, sourceStart, bytes, start, length);
    for (int i = 1; i <= to - from; i++) {
      offsets[count + i] = source.offsets[from + i] - sourceStart + start;
    }
    for (int i = from; source.nulls != null && i < to; i++) {
      if (source.nulls.get(i)) {
        markNull(count + i - from);
      }
    }
    if (textsAtStart == count && to <= source.textsAtStart) {
      textsAtStart += to - from;
    } else {
      int end = source.laterTexts == null ? Math.min(to, source.textsAtStart) : to;
      for (int i = from; i < end; i++) {
        if (source.isText(i)) {
          markAsText(count + i - from);
        }
      }
    }
    count += to - from;
    for (int i = from; source.labels != null && i < to; i++) {
      setLabel(count - to + i, source.label(i));
    }
  }

  /** Adds the values {@code chosen[from]} to {@code chosen[to - 1]} of a list without nulls. */
  public void addChosen(Strings source, int[] chosen, int from, int to) {
    reserve(to - from, 0);
    int end = layOut(source.offsets, chosen, from, to);
    reserve(0, end - offsets[count]);
    copyChosen(source, chosen, from, to);
    count += to - from;
    for (int i = from; source.labels != null && i < to; i++) {
      setLabel(count - to + i, source.label(chosen[i]));
    }
  }

  private int layOut(int[] sourceOffsets, int[] chosen, int from, int to) {
    int[] ends = offsets;
    int shift = count + 1 - from;
    int end = ends[count];
    for (int i = from; i < to; i++) {
      end += sourceOffsets[chosen[i] + 1] - sourceOffsets[chosen[i]];
      ends[shift + i] = end;
    }
    return end;
  }

  private void copyChosen(Strings source, int[] chosen, int from, int to) {
    byte[] sourceBytes = source.bytes;
    int[] sourceOffsets = source.offsets;
    byte[] target = bytes;
    int[] starts = offsets;
    int shift = count - from;
    boolean even = allHaveLength(count, shift + to, from < to ? length(count) : 0);
    for (int i = from; i < to; i++) {
      int at = starts[shift + i];
      int length = starts[shift + i + 1] - at;
      if (even || length > SLACK) {
        Bytes.copy(sourceBytes, sourceOffsets[chosen[i]], target, at, length);
      } else {
        // As much for each: the processor can't predict the lengths, and would wait for each read.
        System.arraycopy(sourceBytes, sourceOffsets[chosen[i]], target, at, SLACK);
      }
    }
  }

  /** Adds values of one length for the caller to fill in. */
  void extendEvenly(int added, int length) {
    reserve(added, added * length);
    int[] ends = offsets;
    for (int i = count + 1, end = ends[count] + length; i <= count + added; i++, end += length) {
      ends[i] = end;
    }
    count += added;
  }

  /** Adds values of these lengths for the caller to fill in. */
  void extend(int[] lengths, int added) {
    reserve(added, 0);
    int[] ends = offsets;
    int first = count + 1;
    int end = ends[count];
    for (int i = 0; i < added; i++) {
      end += lengths[i];
      ends[first + i] = end;
    }
    reserve(0, end - ends[count]);
    count += added;
  }

  /** Where each value starts, and then where the last one ends. Adding a value may replace it. */
  public int[] offsets() {
    return offsets;
  }

  /** Takes in values that the caller has written, with their offsets, into reserved room. */
  public void countAdded(int added) {
    count += added;
  }

  /** Makes room for more values. */
  public void reserve(int moreValues, int moreBytes) {
    long neededBytes = (long) offsets[count] + moreBytes + SLACK;
    if (neededBytes > MAX_BYTES) {
      throw PermacodeException.invalid("A batch of values is over 2 GB. Use smaller batches.");
    }
    if (count + moreValues >= offsets.length) {
      offsets = Arrays.copyOf(offsets, Math.max(count + moreValues + 1, 2 * offsets.length));
    }
    if (neededBytes > bytes.length) {
      bytes =
          Arrays.copyOf(bytes, (int) Math.min(MAX_BYTES, Math.max(neededBytes, 2L * bytes.length)));
    }
  }

  /** Empties the list and keeps its memory. */
  public void clear() {
    count = 0;
    textsAtStart = 0;
    laterTexts = null;
    nulls = null;
    labels = null;
  }

  public boolean equal(int index, Strings other, int otherIndex) {
    int length = length(index);
    return length == other.length(otherIndex)
        && Bytes.equal(bytes, offsets[index], other.bytes, other.offsets[otherIndex], length);
  }

  /** Compares two values as unsigned bytes. */
  public int compare(int index, Strings other, int otherIndex) {
    return Arrays.compareUnsigned(
        bytes,
        offsets[index],
        offsets[index + 1],
        other.bytes,
        other.offsets[otherIndex],
        other.offsets[otherIndex + 1]);
  }
}
