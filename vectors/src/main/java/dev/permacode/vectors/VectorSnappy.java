package dev.permacode.vectors;

import static dev.permacode.vectors.Inlined.INTS;
import static dev.permacode.vectors.Inlined.WIDTH;
import static dev.permacode.vectors.Inlined.load;
import static dev.permacode.vectors.VectorTags.MOST_BYTES;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;

/**
 * Expands Snappy a few kilobytes at a time, in passes that have no chain from one tag to the next:
 * find the tags, turn each into a move, and make the moves. The input in hand is copied behind the
 * output, so that a literal is a move like any other. Every access is checked. For one thread.
 */
final class VectorSnappy {
  private static final int LONGEST_COPY = 64;

  /** For what the last tag in hand may need. */
  private static final int MARGIN = VectorTags.LONGEST_TAG + LONGEST_COPY;

  private static final int MOVE = 32;

  /**
   * Unless it is told a move's class, the compiler may go by a profile that the wider vectors
   * share, and make an object for each move.
   */
  private static final Class<? extends ByteVector> MOVED =
      ByteVector.SPECIES_256.vectorType().asSubclass(ByteVector.class);

  private static final int LANES = INTS.length();
  private static final int MOST_TAGS = MOST_BYTES / 2 + 4 * LANES;

  /** For each period, the lanes that repeat so many bytes. */
  private static final byte[] REPEATS = new byte[(WIDTH + 1) * LONGEST_COPY];

  /** Each lane's neighbour 1, 2, 4 and 8 to the left; negative where it has none. */
  private static final int[] LEFT = new int[4 * LANES];

  static {
    for (int i = LONGEST_COPY; i < REPEATS.length; i++) {
      REPEATS[i] = (byte) (i % LONGEST_COPY % (i / LONGEST_COPY));
    }
    for (int i = 0; i < LEFT.length; i++) {
      LEFT[i] = i % LANES - (1 << (i / LANES));
    }
  }

  private final VectorTags finder = new VectorTags();
  private final int[] tags = new int[MOST_TAGS];
  private final int[] sources = new int[MOST_TAGS];
  private final int[] targets = new int[MOST_TAGS];
  private int in;
  private int out;

  long expand(byte[] block, int from, int end, byte[] area, int at, int size) {
    in = from;
    out = at;
    for (boolean tookAll = true; tookAll && end - in > MARGIN; ) {
      tookAll = takeMany(block, Math.min(MOST_BYTES, end - in - MARGIN), area, size);
    }
    return (long) in << Integer.SIZE | out;
  }

  /** Returns whether it took all. After a damaged tag it has taken none. */
  private boolean takeMany(byte[] block, int bytes, byte[] area, int size) {
    int input = size + LONGEST_COPY;
    System.arraycopy(block, in, area, input, bytes + MARGIN);
    int found = finder.find(block, in, bytes, tags);
    int count = found;
    // One more literal, whose move says where the input and the output have got to.
    tags[count] = 0;
    measure(tags, count, sources, targets);
    place(count, input, out, sources, targets);
    while (targets[count] > size) {
      count--;
    }
    for (int tag = 0; (tag = move(area, sources, targets, tag, count)) < count; tag++) {
      int source = sources[tag] & Integer.MAX_VALUE;
      if (VectorTags.isTooLong(tags[tag])) {
        count = tag;
      } else if ((tags[tag] & 3) == 0) {
        System.arraycopy(area, source, area, targets[tag], targets[tag + 1] - targets[tag]);
      } else if (!moveOdd(area, source, targets[tag])) {
        return false;
      }
    }
    if (count < found && !VectorTags.isTooLong(tags[count])) {
      return false;
    }
    in +=
        (sources[count] & Integer.MAX_VALUE)
            - input
            - ((tags[count] & 0xFF) == VectorTags.LENGTH_IN_ONE_BYTE ? 2 : 1);
    out = targets[count];
    return count == found;
  }

  /**
   * Finds how far back each tag copies from. For a literal that is minus the bytes before it, and
   * it is 0, which is invalid, if it needs four bytes to say. Its size has its bytes of input in
   * the high half, and of output in the low.
   */
  private static void measure(int[] tags, int count, int[] distances, int[] sizes) {
    for (int at = 0; at <= count; at += LANES) {
      IntVector tag = load(tags, at);
      IntVector kind = tag.and(3);
      IntVector rest = tag.lanewise(LSHR, 8);
      IntVector second = rest.and(0xFF);
      IntVector number = tag.lanewise(LSHR, 2);
      VectorMask<Integer> isLiteral = kind.eq(0);
      VectorMask<Integer> isNear = kind.eq(1);
      VectorMask<Integer> isLong = tag.and(0xFF).eq(VectorTags.LENGTH_IN_ONE_BYTE);
      IntVector length =
          number.and(63).blend(second, isLong).add(1).blend(number.and(7).add(4), isNear);
      IntVector near = second.or(tag.and(0xE0).lanewise(LSHL, 3));
      IntVector ofCopy = rest.and(0xFFFF).blend(near, isNear).blend(0, kind.eq(3));
      IntVector distance = ofCopy.blend(-1, isLiteral).blend(-2, isLong);
      distance.intoArray(distances, at);
      kind.add(1)
          .blend(length.sub(distance), isLiteral)
          .lanewise(LSHL, 16)
          .or(length)
          .intoArray(sizes, at);
    }
  }

  /**
   * Turns distances into sources, and sizes into targets. A source gets a sign if one plain move
   * won't do: the tag is long, overlaps itself, or is invalid.
   */
  private static void place(int count, int input, int output, int[] sources, int[] targets) {
    IntVector ins = IntVector.broadcast(INTS, input);
    IntVector outs = IntVector.broadcast(INTS, output);
    IntVector top = IntVector.broadcast(INTS, LANES - 1);
    IntVector by1 = load(LEFT, 0);
    IntVector by2 = load(LEFT, LANES);
    IntVector by4 = load(LEFT, 2 * LANES);
    IntVector by8 = load(LEFT, 3 * LANES);
    for (int at = 0; at <= count; at += LANES) {
      IntVector distance = load(sources, at);
      IntVector size = load(targets, at);
      IntVector length = size.and(0xFFFF);
      VectorMask<Integer> isLiteral = distance.lt(0);
      IntVector sum = size.add(by1.selectFrom(size), by1.compare(GE, 0));
      sum = sum.add(by2.selectFrom(sum), by2.compare(GE, 0));
      sum = sum.add(by4.selectFrom(sum), by4.compare(GE, 0));
      if (Inlined.WIDE) {
        sum = sum.add(by8.selectFrom(sum), by8.compare(GE, 0));
      }
      IntVector before = sum.sub(size);
      IntVector target = outs.add(before.and(0xFFFF));

      IntVector odd =
          distance.sub(length).blend(0, isLiteral).or(length.add(Integer.MAX_VALUE - MOVE));
      IntVector source = target.blend(ins.add(before.lanewise(LSHR, 16)), isLiteral).sub(distance);
      source.or(odd.and(Integer.MIN_VALUE)).intoArray(sources, at);
      target.intoArray(targets, at);
      IntVector all = top.selectFrom(sum);
      outs = outs.add(all.and(0xFFFF));
      ins = ins.add(all.lanewise(LSHR, 16));
    }
  }

  /** Each move writes too much, and the next writes over that. Returns the first odd tag. */
  private static int move(byte[] area, int[] sources, int[] targets, int from, int count) {
    int tag = from;
    for (;
        tag < count && Integer.compareUnsigned(sources[tag], area.length - (MOVE - 1)) < 0;
        tag++) {
      MOVED
          .cast(ByteVector.fromArray(ByteVector.SPECIES_256, area, sources[tag]))
          .intoArray(area, targets[tag]);
    }
    return tag;
  }

  /** A source before the start has lost its sign, and so lies after the target. */
  private static boolean moveOdd(byte[] area, int source, int target) {
    int period = Math.min(WIDTH, target - source);
    if (period > 0) {
      load(REPEATS, period * LONGEST_COPY).selectFrom(load(area, source)).intoArray(area, target);
      if (!Inlined.WIDE) {
        // What fills a vector goes on in the next one, and what is shorter repeats.
        ByteVector more = load(area, source + (period & WIDTH));
        load(REPEATS, period * LONGEST_COPY + WIDTH)
            .selectFrom(more)
            .intoArray(area, target + WIDTH);
      }
    }
    return period > 0;
  }
}
