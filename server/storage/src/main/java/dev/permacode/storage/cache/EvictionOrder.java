package dev.permacode.storage.cache;

/**
 * Says which frame to fill next. Each {@link Tier} is a queue, in which a page that has been used
 * gets a second chance. Frames count from 1. Only {@link #markUsed} and {@link #isAtLeast} are for
 * many threads.
 */
final class EvictionOrder {
  static final int NONE = 0;

  /** Bounds the wait of other threads, when all of a large cache is in use. */
  private static final int MOST_SECOND_CHANCES = 4096;

  /** With fewer for lookups, searches would push out the pages that others are about to use. */
  private static final int USEFUL_PAGES = 3 * ReadPlan.MAX_PAGES;

  private static final Tier[] TIERS = Tier.values();

  private final int capacity;

  /** Circular lists, whose heads follow the frames. */
  private final int[] next;

  private final int[] previous;
  private final byte[] tiers;
  private final boolean[] used;
  private final int[] sizes = new int[TIERS.length];
  private int freed = NONE;
  private int everTaken;

  /** How many frames hold pairs, and are in no queue. */
  volatile int lent;

  EvictionOrder(int capacity) {
    this.capacity = capacity;
    this.next = new int[capacity + 1 + TIERS.length];
    this.previous = new int[next.length];
    this.tiers = new byte[capacity + 1];
    this.used = new boolean[capacity + 1];
    for (Tier tier : TIERS) {
      next[head(tier)] = head(tier);
      previous[head(tier)] = head(tier);
    }
  }

  @SuppressWarnings("EnumOrdinal") // It is never stored.
  private static int rank(Tier tier) {
    return tier.ordinal();
  }

  private int head(Tier tier) {
    return capacity + 1 + rank(tier);
  }

  /** What a tier keeps however much the others want. */
  int share(Tier tier) {
    return switch (tier) {
      case SPARE -> Math.clamp(USEFUL_PAGES / 2, capacity / 64, capacity / 16);
      case ASKED -> Math.clamp(USEFUL_PAGES, capacity / 32, capacity / 2);
      case KEPT -> capacity - lent - share(Tier.SPARE) - share(Tier.ASKED);
    };
  }

  /** The frames beyond these are untouched. */
  int everTaken() {
    return everTaken;
  }

  int size(Tier tier) {
    return sizes[rank(tier)];
  }

  /** How many more pages a tier can take without pushing out any that are worth as much. */
  int room(Tier tier) {
    int rest = capacity - lent - size(Tier.KEPT) - size(Tier.ASKED);
    return switch (tier) {
      case SPARE -> rest - size(Tier.SPARE);
      case ASKED -> rest - share(Tier.SPARE);
      case KEPT -> share(Tier.KEPT) - size(Tier.KEPT);
    };
  }

  /** Writes only once, so that cores don't fight over a busy page's mark. */
  void markUsed(int frame) {
    if (!used[frame]) {
      used[frame] = true;
    }
  }

  /** Reads what {@link #markUsed} and {@link #isAtLeast} will. */
  int prefetch(int frame) {
    return tiers[frame] + (used[frame] ? 1 : 0);
  }

  boolean isAtLeast(int frame, Tier tier) {
    return tiers[frame] >= rank(tier);
  }

  /** Takes a frame out of the order, or gives {@link #NONE}. Untouched memory is dear to touch. */
  int take() {
    if (freed != NONE) {
      int frame = freed;
      freed = next[frame];
      return frame;
    }
    return everTaken < capacity ? ++everTaken : evict(tierToShrink());
  }

  private Tier tierToShrink() {
    return size(Tier.SPARE) > share(Tier.SPARE) ? Tier.SPARE : Tier.ASKED;
  }

  private int evict(Tier tier) {
    for (int chances = 0; size(tier) > 0; chances++) {
      int frame = next[head(tier)];
      remove(frame);
      if (!used[frame] || chances == MOST_SECOND_CHANCES) {
        return frame;
      }
      add(frame, tier);
    }
    return NONE;
  }

  /** Puts a frame that was taken at the back of a queue. */
  void add(int frame, Tier wanted) {
    Tier tier = wanted == Tier.KEPT && room(wanted) <= 0 ? Tier.ASKED : wanted;
    int head = head(tier);
    next[frame] = head;
    previous[frame] = previous[head];
    next[previous[head]] = frame;
    previous[head] = frame;
    tiers[frame] = (byte) rank(tier);
    used[frame] = false;
    sizes[rank(tier)]++;
  }

  void remove(int frame) {
    next[previous[frame]] = next[frame];
    previous[next[frame]] = previous[frame];
    sizes[tiers[frame]]--;
  }

  /** Gives back a frame that was taken or removed. */
  void free(int frame) {
    next[frame] = freed;
    freed = frame;
  }
}
