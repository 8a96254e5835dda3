package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one shard: slabs without a gap, whose digest is the catalog's for the shard at
 * version {@code through}. That is the proof that a miss needs (R4).
 */
public final class Chain {
  private final List<Link> links;
  private final Head through;
  private final long seal;
  private volatile long soundAtMarkings = -1;
  private volatile long checkedAtMarkings = -1;
  private volatile @Nullable Ranks secondRanks;

  /** The strings that have codes, or -1 until they have been counted. */
  private volatile long count = -1;

  Chain(List<Link> links, Head through) {
    this(links, through, Link.sealOf(digestOf(links), through));
  }

  private Chain(List<Link> links, Head through, long seal) {
    this.links = List.copyOf(links);
    this.through = through;
    this.seal = seal;
  }

  /** The same strings in other slabs. */
  Chain withLinks(List<Link> others) {
    return new Chain(others, through, seal);
  }

  /** The same links, at a version that added nothing to the shard. A broken seal stays broken. */
  Chain through(Head later) {
    Chain next =
        new Chain(
            links, later, seal - Link.sealOf(digest(), through) + Link.sealOf(digest(), later));
    next.soundAtMarkings = soundAtMarkings;
    next.checkedAtMarkings = checkedAtMarkings;
    next.count = count;
    return next;
  }

  public Head through() {
    return through;
  }

  public long digest() {
    return digestOf(links);
  }

  private static long digestOf(List<Link> links) {
    return links.isEmpty() ? 0 : links.getLast().digest();
  }

  List<Link> links() {
    return links;
  }

  /** How many links come before the first that is damaged, or has changed in memory. */
  int soundLinks() {
    int sound = 0;
    while (sound < links.size() && isSound(sound)) {
      sound++;
    }
    return sound;
  }

  private boolean isSound(int index) {
    return !links.get(index).slab().isDamaged() && isInPlace(index);
  }

  private boolean isInPlace(int index) {
    Link link = links.get(index);
    return link.isIntact()
        && link.parentDigest() == (index == 0 ? 0 : links.get(index - 1).digest());
  }

  /** A {@link SecondSearch}'s own copy of this list, taken while that was as it was made. */
  Optional<Ranks> intactRanks() {
    Ranks copy = secondRanks;
    if (copy == null) {
      copy = new Ranks(this);
      if (!IntStream.range(0, links.size()).allMatch(this::isInPlace)) {
        return Optional.empty();
      }
      secondRanks = copy;
    }
    return seal == Link.sealOf(digest(), through) ? Optional.of(copy) : Optional.empty();
  }

  /** Every request asks, so the links are looked at only when some slab has been marked since. */
  boolean isSound() {
    long markings = Slab.markings();
    if (soundAtMarkings != markings) {
      if (soundLinks() < links.size()) {
        return false;
      }
      soundAtMarkings = markings;
    }
    return true;
  }

  /** Whether every slab has passed its check, so that it can prove a miss (R4). */
  public boolean isChecked() {
    long markings = Slab.markings();
    if (checkedAtMarkings != markings) {
      if (!links.stream().allMatch(link -> link.slab().isChecked())) {
        return false;
      }
      checkedAtMarkings = markings;
    }
    return true;
  }

  Chain with(Link link) {
    List<Link> longer = new ArrayList<>(links);
    longer.add(link);
    Chain next = new Chain(longer, link.last());
    // Otherwise every commit would have every slab of every shard looked at again.
    // These are read before the new link is, so a marking of its slab comes after them.
    long sound = soundAtMarkings;
    long checked = checkedAtMarkings;
    next.soundAtMarkings = next.isSound(links.size()) ? sound : -1;
    next.checkedAtMarkings = link.slab().isChecked() ? checked : -1;
    long before = count;
    next.count = before < 0 ? -1 : before + link.count();
    return next;
  }

  /**
   * The strings with a code up to {@code size}. Each load asks, so it looks only at later links.
   */
  long countThrough(long size) {
    long left = count;
    if (left < 0) {
      left = Link.countThrough(links, Long.MAX_VALUE);
      count = left;
    }
    for (int i = links.size() - 1; i >= 0 && links.get(i).last().size() > size; i--) {
      boolean reachesDown = i == 0 || links.get(i - 1).last().size() < size;
      left -=
          links.get(i).count() - (reachesDown && size > 0 ? links.get(i).countThrough(size) : 0);
    }
    return left;
  }

  /** The first few codes above {@code after} and up to {@code size}, rising. */
  public long[] codesBetween(long after, long size, int most) {
    return between(after, size).stream()
        .flatMapToLong(
            link ->
                IntStream.range(after > 0 ? link.countThrough(after) : 0, link.countThrough(size))
                    .mapToLong(link::codeAt))
        .limit(most)
        .toArray();
  }

  /** The only link that may hold the code. */
  @Nullable Link linkReaching(long code) {
    int low = 0;
    for (int high = links.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (links.get(middle).last().size() < code) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < links.size() ? links.get(low) : null;
  }

  /** The links that may hold a code above {@code after} and up to {@code size}. */
  List<Link> between(long after, long size) {
    int from = 0;
    while (from < links.size() && links.get(from).last().size() <= after) {
      from++;
    }
    int to = from;
    while (to < links.size() && (to == 0 ? after : links.get(to - 1).last().size()) < size) {
      to++;
    }
    return links.subList(from, to);
  }

  /** The first segments with codes above one size and up to another, as many as a gap may have. */
  public Reply.Segments segments(long after, long upTo, int most) {
    LongStream.Builder firstCodes = LongStream.builder();
    IntStream.Builder counts = IntStream.builder();
    long strings = 0;
    int listed = 0;
    links:
    for (Link link : between(after, upTo)) {
      for (int position = link.countThrough(after), end; position < link.count(); position = end) {
        end = link.endOfSegment(position);
        strings += end - position;
        long code = link.codeAt(position);
        boolean fits = listed == 0 || (listed < most && strings <= RepairWriter.Gap.MOST_STRINGS);
        if (code > upTo || !fits) {
          break links;
        }
        listed++;
        firstCodes.add(code);
        counts.add(end - position);
      }
    }
    return new Reply.Segments(firstCodes.build().toArray(), counts.build().toArray());
  }

  public static PermacodeException notInShard() {
    return PermacodeException.invalid("A code is not in the shard that was asked.");
  }
}
