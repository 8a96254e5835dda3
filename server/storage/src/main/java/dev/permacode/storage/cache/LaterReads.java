package dev.permacode.storage.cache;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The steps that large fetches have planned and not yet read. A miss on a page of a step reads all
 * of that step. So a search of any size is planned as one, and needs little room in the cache.
 */
final class LaterReads {
  /** A search that fails or ends early leaves its plan behind, so the oldest are dropped. */
  private static final int MOST_PLANS = 128;

  private record Planned(PageRead read, List<PageRead> step) {}

  /** Each by the first keys of its reads; the newest first. */
  private final Deque<NavigableMap<Long, Planned>> plans = new ArrayDeque<>();

  synchronized void add(List<List<PageRead>> steps) {
    NavigableMap<Long, Planned> plan = new TreeMap<>();
    steps.forEach(step -> step.forEach(read -> plan.put(read.keys[0], new Planned(read, step))));
    plans.addFirst(plan);
    if (plans.size() > MOST_PLANS) {
      plans.removeLast();
    }
  }

  /** Takes out the step that has the page. It is empty if none has. */
  synchronized List<PageRead> take(long key) {
    for (Iterator<NavigableMap<Long, Planned>> all = plans.iterator(); all.hasNext(); ) {
      NavigableMap<Long, Planned> plan = all.next();
      Map.Entry<Long, Planned> near = plan.floorEntry(key);
      if (near != null && Arrays.binarySearch(near.getValue().read.keys, key) >= 0) {
        List<PageRead> step = near.getValue().step;
        step.forEach(read -> plan.remove(read.keys[0]));
        if (plan.isEmpty()) {
          all.remove();
        }
        return step;
      }
    }
    return List.of();
  }
}
