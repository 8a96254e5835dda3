package dev.permacode.storage;

import dev.permacode.core.strings.PackedCodes;
import dev.permacode.core.wire.ByteReader;
import dev.permacode.core.wire.ByteWriter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The spans of a slab that has very many, or short ones, as after small loads. They stay in its
 * pages, at about 4 bytes each, as a tree whose root alone is on the heap (R12).
 *
 * <p>A leaf is a <em>group</em>: its first ordinal and its lengths (varints), and then for each
 * later span the codes that it skips, plus 1 ({@link PackedCodes}). A <em>branch</em> has, for each
 * of its children, the first span's ordinal and length (u32) and code, and the child's offset
 * (u64). The last child's end follows.
 */
final class PagedSpans implements Segments {
  /** Up to so many long ones are all kept on the heap, which spares a lookup one read. */
  private static final int MOST_UNPAGED = 4096;

  /** With fewer strings, a span's two copies on the heap weigh over a twentieth of their UUIDs. */
  private static final int LONG_SPAN = 64;

  private static final int PER_GROUP = 64;
  private static final int PER_BRANCH = 32;
  private static final int MOST_IN_ROOT = 128;
  private static final int BYTES_PER_CHILD = 2 * Integer.BYTES + 2 * Long.BYTES;
  private static final int MOST_BYTES_OF_A_NODE = 16 * PER_GROUP;

  /**
   * Where the root's children are. A slab whose spans are not paged has none.
   *
   * @param offsets of each child, and then of the last one's end
   * @param depth how many levels of branches lie between the root and the groups
   */
  record Groups(int spans, long[] offsets, int depth) {
    static final Groups NONE = new Groups(0, new long[0], 0);

    /** In each group but the last. Earlier slabs have 32, so it is worked out. */
    int spansEach() {
      return depth > 0
          ? PER_GROUP
          : Integer.highestOneBit(2 * Math.ceilDiv(spans, offsets.length - 1) - 1);
    }
  }

  /** What a slab's {@link Contents} keep: each child's first span, and its place. */
  record Root(Spans firsts, Groups groups) {}

  /** A group or a branch, as its parent knows it. */
  private record Child(Span first, long offset, long end) {}

  /** The seal shows a bit that has flipped in the number while the group was kept. */
  private record Group(int number, Spans spans, long seal) {}

  /** Tells whether what is sought lies at or after a span, which has this number. */
  private interface Sought {
    boolean isFrom(long number, Span span);
  }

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

  /** Hands over each node's bytes, which are to lie end to end from the offset on. */
  static Root write(Spans all, long offset, Consumer<byte[]> slab) {
    List<Child> level = new ArrayList<>();
    long end = offset;
    for (int from = 0; from < all.count(); from += PER_GROUP) {
      byte[] group = encodeGroup(all, from, Math.min(all.count(), from + PER_GROUP));
      slab.accept(group);
      level.add(new Child(all.get(from), end, end + group.length));
      end += group.length;
    }
    int depth = 0;
    for (; level.size() > MOST_IN_ROOT; depth++) {
      List<Child> children = level;
      level = new ArrayList<>();
      for (int from = 0; from < children.size(); from += PER_BRANCH) {
        byte[] branch =
            encodeBranch(children.subList(from, Math.min(children.size(), from + PER_BRANCH)));
        slab.accept(branch);
        level.add(new Child(children.get(from).first, end, end + branch.length));
        end += branch.length;
      }
    }
    Spans.Builder firsts = new Spans.Builder();
    long[] offsets = new long[level.size() + 1];
    for (int i = 0; i < level.size(); i++) {
      Span first = level.get(i).first;
      firsts.add(first.ordinal(), first.length(), first.code());
      offsets[i] = level.get(i).offset;
    }
    offsets[level.size()] = end;
    return new Root(firsts.build(), new Groups(all.count(), offsets, depth));
  }

  private static byte[] encodeGroup(Spans all, int from, int to) {
    long[] skips = new long[to - from - 1];
    Arrays.setAll(
        skips,
        i -> all.codes()[from + i + 1] - all.codes()[from + i] - all.lengths()[from + i] + 1);
    byte[] packed = PackedCodes.pack(skips);
    ByteWriter out = new ByteWriter(SlabPages.DATA_BYTES);
    out.writeCount(all.ordinals()[from]);
    out.writeVarints(Arrays.copyOfRange(all.lengths(), from, to));
    out.writeBytes(packed, 0, packed.length);
    return out.toArray();
  }

  private static byte[] encodeBranch(List<Child> children) {
    ByteBuffer out =
        ByteBuffer.allocate(children.size() * BYTES_PER_CHILD + Long.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    for (Child child : children) {
      out.putInt(child.first.ordinal()).putInt(child.first.length());
      out.putLong(child.first.code()).putLong(child.offset);
    }
    return out.putLong(children.getLast().end).array();
  }

  /** Each node is checked against its parent's word, which the search went by. */
  private Group find(Sought sought) {
    long spansPerChild = groups.spansEach() * Math.powExact((long) PER_BRANCH, groups.depth);
    int index = lastFrom(sought, firsts.count(), firsts::get, 0, spansPerChild);
    Child child = new Child(firsts.get(index), groups.offsets[index], groups.offsets[index + 1]);
    long firstSpan = index * spansPerChild;
    PageWindow window = new PageWindow();
    window.moveTo(slab);
    for (int level = 0; level < groups.depth; level++) {
      ByteBuffer branch = show(window, child).slice().order(ByteOrder.LITTLE_ENDIAN);
      int count = branch.limit() / BYTES_PER_CHILD;
      if (branch.limit() != count * BYTES_PER_CHILD + Long.BYTES
          || count == 0
          || !firstOf(branch, 0).equals(child.first)) {
        throw new Changed();
      }
      spansPerChild /= PER_BRANCH;
      index = lastFrom(sought, count, each -> firstOf(branch, each), firstSpan, spansPerChild);
      firstSpan += index * spansPerChild;
      child = childOf(branch, index, count);
    }
    Spans spans = parse(show(window, child), child.first.code());
    if (!spans.get(0).equals(child.first)
        || spans.count() != Math.min(spansPerChild, groups.spans - firstSpan)) {
      throw new Changed();
    }
    int number = (int) (firstSpan / spansPerChild);
    Group group = new Group(number, spans, number + spans.firstCode());
    lastRead = group;
    return group;
  }

  /** The last of some children from whose start on the thing is sought, or else the first. */
  private static int lastFrom(
      Sought sought, int count, IntFunction<Span> firsts, long firstSpan, long spansPerChild) {
    int low = 0;
    for (int high = count; high - low > 1; ) {
      int middle = (low + high) >>> 1;
      if (sought.isFrom(firstSpan + middle * spansPerChild, firsts.apply(middle))) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static Span firstOf(ByteBuffer branch, int child) {
    int at = child * BYTES_PER_CHILD;
    return new Span(branch.getInt(at), branch.getInt(at + 4), branch.getLong(at + 8));
  }

  private static Child childOf(ByteBuffer branch, int child, int count) {
    int next = (child + 1) * BYTES_PER_CHILD;
    return new Child(
        firstOf(branch, child),
        branch.getLong(next - Long.BYTES),
        branch.getLong(child + 1 < count ? next + BYTES_PER_CHILD - Long.BYTES : next));
  }

  private ByteBuffer show(PageWindow window, Child node) {
    long length = node.end - node.offset;
    if (node.offset < 0
        || length < 1
        || length > MOST_BYTES_OF_A_NODE
        || node.end > slab.header().contentsOffset()) {
      throw new Changed();
    }
    int start = window.show(node.offset, (int) length);
    return ByteBuffer.wrap(window.bytes(), start, (int) length);
  }

  @SuppressWarnings("ByteBufferBackingArray") // It wraps a window's whole array.
  private static Spans parse(ByteBuffer group, long firstCode) {
    try {
      ByteReader in = new ByteReader(group.array(), group.position(), group.limit());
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
    } catch (RuntimeException notAGroup) {
      throw new Changed();
    }
  }

  private @Nullable Group kept() {
    Group group = lastRead;
    if (group != null && group.seal != group.number + group.spans.firstCode()) {
      throw new Changed();
    }
    return group;
  }

  private Group groupOfSpan(int span) {
    Group kept = kept();
    return kept != null && kept.number == span / groups.spansEach()
        ? kept
        : find((number, _) -> number <= span);
  }

  private Group groupOfOrdinal(int ordinal) {
    Group kept = kept();
    return kept != null
            && kept.spans.get(0).ordinal() <= ordinal
            && ordinal < kept.spans.get(kept.spans.count() - 1).end()
        ? kept
        : find((_, first) -> first.ordinal() <= ordinal);
  }

  private Spans groupOfCode(long code) {
    Group kept = kept();
    return kept != null && kept.spans.firstCode() <= code && code <= kept.spans.lastCode()
        ? kept.spans
        : find((_, first) -> first.code() <= code).spans;
  }

  @Override
  public int count() {
    return groups.spans;
  }

  @Override
  public Span get(int span) {
    return groupOfSpan(span).spans.get(span % groups.spansEach());
  }

  @Override
  public int spanOf(int ordinal) {
    Group group = groupOfOrdinal(ordinal);
    return group.number * groups.spansEach() + group.spans.spanOf(ordinal);
  }

  @Override
  public long firstCode() {
    return firsts.firstCode();
  }

  @Override
  public long lastCode() {
    return groupOfSpan(groups.spans - 1).spans.lastCode();
  }

  @Override
  public long codeOf(int ordinal) {
    return groupOfOrdinal(ordinal).spans.codeOf(ordinal);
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
