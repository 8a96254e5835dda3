package dev.permacode.storage;

import dev.permacode.core.strings.PackedCodes;
import dev.permacode.core.wire.ByteReader;
import dev.permacode.core.wire.ByteWriter;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The spans of a slab that has very many, or short ones, as after small loads. They stay in its
 * pages, at about 4 bytes each, and only each group's first is on the heap (R12). A group is its
 * first ordinal and its lengths (varints), and then for each later span the codes that it skips,
 * plus 1 ({@link PackedCodes}).
 */
final class PagedSpans implements Segments {
  /** Up to so many long ones are all kept on the heap, which spares a lookup one read. */
  private static final int MOST_UNPAGED = 4096;

  /** With fewer strings, a span's two copies on the heap weigh over a twentieth of their UUIDs. */
  private static final int LONG_SPAN = 64;

  private static final int PER_GROUP = 64;

  /**
   * Where the groups are. A slab whose spans are not paged has none.
   *
   * @param offsets of each group, and then of the last one's end
   */
  record Groups(int spans, long[] offsets) {
    static final Groups NONE = new Groups(0, new long[0]);

    /** In each but the last. Earlier slabs have 32, so it is worked out. */
    int spansEach() {
      return Integer.highestOneBit(2 * Math.ceilDiv(spans, offsets.length - 1) - 1);
    }
  }

  private record Group(int number, Spans spans) {}

  private final Slab slab;
  private final Spans firsts;
  private final Groups groups;
  private volatile @Nullable Group lastRead;

  PagedSpans(Slab slab, Spans firsts, Groups groups) {
    this.slab = slab;
    this.firsts = firsts;
    this.groups = groups;
  }

  static boolean areFor(int spans, int strings) {
    return spans > Math.clamp(strings / LONG_SPAN, PER_GROUP, MOST_UNPAGED);
  }

  static Spans firstsOf(Spans all) {
    Spans.Builder firsts = new Spans.Builder();
    for (int span = 0; span < all.count(); span += PER_GROUP) {
      firsts.add(all.ordinals()[span], all.lengths()[span], all.codes()[span]);
    }
    return firsts.build();
  }

  /** Hands over each group's bytes, which are to lie end to end from the offset on. */
  static Groups write(Spans all, long offset, Consumer<byte[]> slab) {
    long[] offsets = new long[Math.ceilDiv(all.count(), PER_GROUP) + 1];
    offsets[0] = offset;
    for (int group = 0; group + 1 < offsets.length; group++) {
      int from = group * PER_GROUP;
      int to = Math.min(all.count(), from + PER_GROUP);
      long[] skips = new long[to - from - 1];
      Arrays.setAll(
          skips,
          i -> all.codes()[from + i + 1] - all.codes()[from + i] - all.lengths()[from + i] + 1);
      byte[] packed = PackedCodes.pack(skips);
      ByteWriter out = new ByteWriter(SlabPages.DATA_BYTES);
      out.writeCount(all.ordinals()[from]);
      out.writeVarints(Arrays.copyOfRange(all.lengths(), from, to));
      out.writeBytes(packed, 0, packed.length);
      byte[] bytes = out.toArray();
      slab.accept(bytes);
      offsets[group + 1] = offsets[group] + bytes.length;
    }
    return new Groups(all.count(), offsets);
  }

  /** Each use checks it against the heap's words on either side, which a search went by. */
  private Spans group(int number) {
    Group group = lastRead;
    Span first = firsts.get(number);
    if (group == null || group.number != number) {
      group = new Group(number, read(number, first.code()));
      lastRead = group;
    }
    int each = groups.spansEach();
    if (!group.spans.get(0).equals(first)
        || group.spans.count() != Math.min(each, groups.spans - number * each)) {
      throw new Changed();
    }
    return group.spans;
  }

  private Spans read(int number, long firstCode) {
    long offset = groups.offsets[number];
    long length = groups.offsets[number + 1] - offset;
    if (offset < 0
        || length < 1
        || length > 16 * PER_GROUP
        || offset + length > slab.header().contentsOffset()) {
      throw new Changed();
    }
    PageWindow window = new PageWindow();
    window.moveTo(slab);
    int start = window.show(offset, (int) length);
    try {
      return parse(new ByteReader(window.bytes(), start, start + (int) length), firstCode);
    } catch (RuntimeException notAGroup) {
      throw new Changed();
    }
  }

  private static Spans parse(ByteReader in, long firstCode) {
    int firstOrdinal = in.readVarint();
    int[] lengths = in.readVarints();
    long[] skips = PackedCodes.unpack(in.readBytes(in.remaining()), lengths.length - 1);
    int[] ordinals = new int[lengths.length];
    long[] codes = new long[lengths.length];
    ordinals[0] = firstOrdinal;
    codes[0] = firstCode;
    for (int i = 0; i < skips.length; i++) {
      ordinals[i + 1] = ordinals[i] + lengths[i];
      codes[i + 1] = codes[i] + lengths[i] + skips[i] - 1;
    }
    return new Spans(ordinals, lengths, codes);
  }

  private int groupOfOrdinal(int ordinal) {
    return Math.max(0, Spans.floor(Arrays.binarySearch(firsts.ordinals(), ordinal)));
  }

  private Spans groupOfCode(long code) {
    return group(Math.max(0, Spans.floor(Arrays.binarySearch(firsts.codes(), code))));
  }

  @Override
  public int count() {
    return groups.spans;
  }

  @Override
  public Span get(int span) {
    int each = groups.spansEach();
    return group(span / each).get(span % each);
  }

  @Override
  public int spanOf(int ordinal) {
    int number = groupOfOrdinal(ordinal);
    return number * groups.spansEach() + group(number).spanOf(ordinal);
  }

  @Override
  public long firstCode() {
    return firsts.firstCode();
  }

  @Override
  public long lastCode() {
    return group(firsts.count() - 1).lastCode();
  }

  @Override
  public long codeOf(int ordinal) {
    return group(groupOfOrdinal(ordinal)).codeOf(ordinal);
  }

  @Override
  public int ordinalOf(long code) {
    return groupOfCode(code).ordinalOf(code);
  }

  @Override
  public int endThrough(long code) {
    return groupOfCode(code).endThrough(code);
  }
}
