package dev.permacode.monitor;

import dev.permacode.core.protocol.ClusterStatus.DictionaryStatus;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The status page's table of dictionaries. */
record DictionariesView(List<Row> rows, String omitted) {
  private static final int MOST_ROWS = 25;

  /** With fewer strings in a shard, chance alone makes shards uneven. */
  private static final int LEAST_FOR_SKEW = 100;

  /** What one version added; its height is a percentage. */
  record Bar(String height, String title) {}

  record Repair(String percent, String words) {}

  record Row(
      String name,
      String size,
      String version,
      List<Bar> bars,
      String growth,
      String shards,
      String degradedPercent,
      String lostPercent,
      String skew,
      List<Repair> repair,
      String idle) {}

  static DictionariesView of(List<DictionaryStatus> dictionaries) {
    return new DictionariesView(
        dictionaries.stream()
            .sorted(
                Comparator.comparing((DictionaryStatus each) -> each.shardsWithoutMajority() == 0)
                    .thenComparingLong(each -> -each.size()))
            .limit(MOST_ROWS)
            .map(DictionariesView::row)
            .toList(),
        StatusPage.omitted(dictionaries.size(), MOST_ROWS));
  }

  private static Row row(DictionaryStatus each) {
    long[] sizes = each.recentSizes();
    return new Row(
        each.name(),
        Words.exact(each.size()),
        Words.exact(each.version()),
        bars(each),
        sizes.length == 1
            ? "No loads yet"
            : "+%s in the last %s"
                .formatted(
                    Words.rounded(each.size() - sizes[0]),
                    sizes.length == 2 ? "load" : (sizes.length - 1) + " loads"),
        shards(each),
        Words.percent(each.shardsDegraded(), each.shards()),
        Words.percent(each.shardsWithoutMajority(), each.shards()),
        each.meanShard() < LEAST_FOR_SKEW
            ? "–"
            : "−%s%% to +%s%%"
                .formatted(
                    Words.percent(each.meanShard() - each.smallestShard(), each.meanShard()),
                    Words.percent(each.largestShard() - each.meanShard(), each.meanShard())),
        each.replicasToMove() == 0 ? List.of() : List.of(repair(each)),
        each.shardsDegraded() + each.shardsWithoutMajority() == 0
            ? "None needed"
            : "Waiting for nodes to return or catch up");
  }

  private static List<Bar> bars(DictionaryStatus each) {
    long[] sizes = each.recentSizes();
    long[] added =
        IntStream.range(1, sizes.length).mapToLong(i -> sizes[i] - sizes[i - 1]).toArray();
    long most = Arrays.stream(added).max().orElse(0);
    return IntStream.range(0, added.length)
        .mapToObj(
            i ->
                new Bar(
                    Words.percent(added[i], most),
                    "Version %d added %s"
                        .formatted(each.version() - added.length + 1 + i, Words.exact(added[i]))))
        .toList();
  }

  private static String shards(DictionaryStatus each) {
    if (each.shardsWithoutMajority() > 0) {
      return "%s without a majority, %s degraded"
          .formatted(Words.exact(each.shardsWithoutMajority()), Words.exact(each.shardsDegraded()));
    }
    return each.shardsDegraded() > 0
        ? "%s of %s degraded"
            .formatted(Words.exact(each.shardsDegraded()), Words.exact(each.shards()))
        : "%s shards × %d, all whole".formatted(Words.exact(each.shards()), each.replicas());
  }

  private static Repair repair(DictionaryStatus each) {
    int all = each.replicasMoved() + each.replicasToMove();
    return new Repair(
        Words.percent(each.replicasMoved(), all),
        "%s of %s replicas, %s under way"
            .formatted(
                Words.exact(each.replicasMoved()),
                Words.exact(all),
                Words.exact(each.replicasMoving())));
  }
}
