package dev.permacode.storage;

import dev.permacode.core.protocol.Head;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one shard: slabs without a gap, whose digest is the catalog's for the shard at
 * version {@code through}. That is the proof that a miss needs (R4).
 */
public final class Chain {
  private final List<Link> links;
  private final Head through;
  private volatile long soundAtMarkings = -1;

  Chain(List<Link> links, Head through) {
    this.links = List.copyOf(links);
    this.through = through;
  }

  public Head through() {
    return through;
  }

  public long digest() {
    return links.isEmpty() ? 0 : links.getLast().digest();
  }

  List<Link> links() {
    return links;
  }

  /** How many links come before the first damaged one. */
  int soundLinks() {
    int sound = 0;
    while (sound < links.size() && !links.get(sound).slab().isDamaged()) {
      sound++;
    }
    return sound;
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

  /** Whether every index has passed its check, so that it can prove a miss (R4). */
  public boolean isChecked() {
    return links.stream().allMatch(link -> link.slab().isChecked());
  }

  Chain with(Link link) {
    List<Link> longer = new ArrayList<>(links);
    longer.add(link);
    return new Chain(longer, link.last());
  }

  /** The only link that may hold the code. */
  @Nullable Link linkReaching(long code) {
    for (Link link : links) {
      if (link.last().size() >= code) {
        return link;
      }
    }
    return null;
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
}
