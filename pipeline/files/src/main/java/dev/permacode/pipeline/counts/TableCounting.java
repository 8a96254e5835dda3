package dev.permacode.pipeline.counts;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Spool;
import dev.permacode.formats.bitmap.LargeBitmap;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Counts a question's answer in each group of some tables' rows. A set that spans groups is worked
 * out first, and kept in memory. Every other group's sets are counted and let go, so that a group
 * costs only its labels and its count.
 */
public final class TableCounting {
  private static final long MOST_PAIRS = 50_000_000;

  /** To look a member up costs about as much as to pass so many in a merge. */
  private static final int COST_OF_A_LOOKUP = 16;

  /** A set that is in memory. */
  private record Kept(LargeBitmap members, long count) {
    static final Kept EMPTY = new Kept(LargeBitmap.EMPTY, 0);

    static Kept of(LargeBitmap set) {
      LargeBitmap listed = set.listed();
      return new Kept(listed, listed.count());
    }

    boolean dwarfs(Kept other) {
      return count > COST_OF_A_LOOKUP * other.count;
    }
  }

  /** A spanning set in each of its own, wider groups. */
  private record Spanning(GroupKeys keys, Map<Integer, Kept> sets) {}

  private final Question question;
  private final GroupKeys keys;
  private final TableGrouping own;
  private final Map<String, Spanning> spanning = new TreeMap<>();
  private final GroupLabels labels;

  /** The count of a group that has only these spanning sets, by their groups. */
  private final Map<List<Integer>, Long> withoutOwnSets = new ConcurrentHashMap<>();

  public TableCounting(BitmapTables tables, GroupKeys keys, Spool spool, long memoryBytes)
      throws IOException, InterruptedException {
    this.question = tables.question;
    this.keys = keys;
    for (String name : question.spans().stream().map(Question.Span::set).distinct().toList()) {
      Spanning set =
          new Spanning(keys.without(question.columnsSpannedBy(name)), new ConcurrentHashMap<>());
      TableGrouping read = TableGrouping.read(tables, name::equals, set.keys, spool, memoryBytes);
      read.forEach((group, sets) -> set.sets.put(group, Kept.of(sets.apply(name))));
      spanning.put(name, set);
    }
    own = TableGrouping.read(tables, name -> !spanning.containsKey(name), keys, spool, memoryBytes);
    labels = keys.labels();
  }

  /** It, or else the next method, can be called once. */
  public GroupCounts count() throws IOException, InterruptedException {
    long[] counts = new long[labels.count()];
    Arrays.fill(counts, GroupCounts.NO_ROWS);
    own.forEach(
        (group, sets) ->
            counts[group] =
                spanning.isEmpty()
                    ? question.of().evaluate(sets).count()
                    : countWithSpanning(group, sets));
    return new GroupCounts(labels, counts);
  }

  private Kept spanningSet(String name, int group) {
    Spanning set = Objects.requireNonNull(spanning.get(name));
    return set.sets.getOrDefault(set.keys.around(group, labels), Kept.EMPTY);
  }

  private LargeBitmap evaluate(
      Function<String, LargeBitmap> ownSets, Function<String, LargeBitmap> spanningSets) {
    return question
        .of()
        .evaluate(name -> (spanning.containsKey(name) ? spanningSets : ownSets).apply(name));
  }

  /**
   * A small group would cost as much as the spanning sets. So only their members that are in its
   * own sets are looked at, since the others count as they would in a group with no rows.
   */
  private long countWithSpanning(int group, Function<String, LargeBitmap> sets) {
    Function<String, LargeBitmap> whole = name -> spanningSet(name, group).members;
    Kept all =
        Kept.of(question.of().names().distinct().map(sets).reduce(LargeBitmap::or).orElseThrow());
    if (spanning.keySet().stream().noneMatch(name -> spanningSet(name, group).dwarfs(all))) {
      return evaluate(sets, whole).count();
    }
    Map<String, LargeBitmap> near = new HashMap<>();
    spanning.keySet().forEach(name -> near.put(name, whole.apply(name).among(all.members)));
    Function<String, LargeBitmap> ofNear = name -> Objects.requireNonNull(near.get(name));
    List<Integer> wider =
        spanning.values().stream().map(it -> it.keys.around(group, labels)).toList();
    Long rest = withoutOwnSets.get(wider);
    if (rest == null) {
      rest = evaluate(_ -> LargeBitmap.EMPTY, whole).count();
      withoutOwnSets.put(wider, rest);
    }
    return rest + evaluate(sets, ofNear).count() - evaluate(_ -> LargeBitmap.EMPTY, ofNear).count();
  }

  /** For each two groups that differ only in the last column, how many codes both have. */
  public GroupCounts countPairs() throws IOException, InterruptedException {
    Map<Integer, Kept> answers = new ConcurrentHashMap<>();
    own.forEach(
        (group, sets) ->
            answers.put(group, Kept.of(evaluate(sets, name -> spanningSet(name, group).members))));
    GroupKeys wider = keys.without(Set.of(keys.columns().getLast().column()));
    Collection<List<Integer>> families =
        IntStream.of(labels.inOrder(answers::containsKey))
            .boxed()
            .collect(Collectors.groupingBy(group -> wider.around(group, labels)))
            .values();
    long pairs = families.stream().mapToLong(it -> it.size() * (it.size() - 1L) / 2).sum();
    if (pairs > MOST_PAIRS) {
      throw PermacodeException.invalid(
          "There are %,d pairs, and at most %,d are counted. Choose some groups with --where."
              .formatted(pairs, MOST_PAIRS));
    }
    int[] firsts = new int[(int) pairs];
    int[] seconds = new int[firsts.length];
    int next = 0;
    for (List<Integer> family : families) {
      for (int first = 0; first < family.size(); first++) {
        for (int second = first + 1; second < family.size(); second++, next++) {
          firsts[next] = family.get(first);
          seconds[next] = family.get(second);
        }
      }
    }
    long[] counts = new long[firsts.length];
    Arrays.parallelSetAll(
        counts,
        pair ->
            countBoth(
                Objects.requireNonNull(answers.get(firsts[pair])),
                Objects.requireNonNull(answers.get(seconds[pair]))));
    return new GroupCounts(labels.paired(firsts, seconds), counts);
  }

  private static long countBoth(Kept one, Kept other) {
    if (one.count < other.count) {
      return countBoth(other, one);
    }
    return one.dwarfs(other)
        ? one.members.among(other.members).count()
        : one.members.countShared(other.members);
  }
}
