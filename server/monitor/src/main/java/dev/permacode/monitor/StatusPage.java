package dev.permacode.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.samskivert.mustache.Mustache;
import com.samskivert.mustache.Template;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.ClusterStatus.DictionaryStatus;
import dev.permacode.core.protocol.ClusterStatus.NodeStatus;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;

/**
 * The status page. It has no script, and the template escapes every value. Each list on it has a
 * limit, and starts with what needs attention.
 *
 * @param tone one of the template's classes: good, warn or bad
 */
record StatusPage(
    ClusterStatus status,
    String time,
    String tone,
    String verdict,
    List<Figure> figures,
    DictionariesView dictionaries,
    LoadsView loads,
    NodesView nodes) {
  private static final Template TEMPLATE = template();

  record Figure(String value, String caption) {}

  private static Template template() {
    try (Reader text =
        new InputStreamReader(
            Objects.requireNonNull(StatusPage.class.getResourceAsStream("status.html")), UTF_8)) {
      return Mustache.compiler().emptyStringIsFalse(true).compile(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String render(ClusterStatus status) {
    long shards = status.dictionaries().stream().mapToLong(DictionaryStatus::shards).sum();
    long lacking =
        status.dictionaries().stream()
            .mapToLong(each -> each.shardsDegraded() + (long) each.shardsWithoutMajority())
            .sum();
    boolean healthy = status.problems().isEmpty() && lacking == 0;
    List<Figure> figures =
        List.of(
            new Figure(
                outOf(
                    status.nodes().stream().filter(NodeStatus::up).count(), status.nodes().size()),
                "nodes up"),
            new Figure(outOf(shards - lacking, shards), "shards with every replica"),
            new Figure(
                Words.rounded(
                    status.dictionaries().stream().mapToLong(DictionaryStatus::size).sum()),
                "strings"),
            new Figure(
                Words.bytes(status.nodes().stream().mapToLong(NodeStatus::bytes).sum()),
                "on the nodes that are up"));
    return TEMPLATE.execute(
        new StatusPage(
            status,
            Instant.now()
                .truncatedTo(ChronoUnit.SECONDS)
                .toString()
                .replace('T', ' ')
                .replace("Z", " UTC"),
            !status.ready() ? "bad" : healthy ? "good" : "warn",
            !status.ready()
                ? "Loads can't commit"
                : healthy ? "Healthy" : "Degraded, but loads commit",
            figures,
            DictionariesView.of(status.dictionaries()),
            LoadsView.of(status),
            NodesView.of(status)));
  }

  private static String outOf(long part, long whole) {
    return Words.exact(part) + " of " + Words.exact(whole);
  }

  /** What to say under a list that was cut short; empty if it was not. */
  static String omitted(int count, int most) {
    return count > most ? "and " + Words.exact(count - (long) most) + " more" : "";
  }
}
