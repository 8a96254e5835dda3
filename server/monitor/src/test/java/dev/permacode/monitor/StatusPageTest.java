package dev.permacode.monitor;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.security.PortSecurity;
import dev.permacode.core.security.Role;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import dev.permacode.web.Route;
import dev.permacode.web.WebResponse;
import dev.permacode.web.WebServer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The page in a real browser. Screenshots are left in target/screenshots. */
class StatusPageTest {
  private static final String MARKUP = "\"'><img src=x id=injected>&amp;{{time}}";

  @AutoClose private final Browser browser = new Browser();
  @TempDir Path folder;

  private static WebServer serve(ClusterStatus status) {
    WebResponse page = WebResponse.html(StatusPage.render(status));
    return WebServer.start(
        new Address("127.0.0.1", 0),
        List.of(),
        PortSecurity.LOOPBACK_ONLY,
        List.of(Route.get("/", Role.READ, _ -> page)));
  }

  private void awaitText(String selector, String words) throws Exception {
    try {
      Cli.waitUntil(() -> browser.text(selector).contains(words));
    } catch (AssertionError late) {
      throw new AssertionError("No '" + words + "' on the page:\n" + browser.text("body"), late);
    }
  }

  @Test
  void aRealClusterIsFollowedFromHealthyToLeaderless() throws Exception {
    int port = TestCluster.ports();
    try (TestCluster cluster = TestCluster.of(3, "--http-port", port)) {
      Cli cli = cluster.cli(folder);
      cli.run("create", "user_id").succeeded();
      for (int hour = 1; hour <= 3; hour++) {
        String ids =
            IntStream.range(0, hour * hour * 10_000).mapToObj(i -> "u" + i).collect(joining("\n"));
        String id = hour == 2 ? MARKUP : "hour-" + hour;
        cli.start("load", "user_id", "-", "--id", id).feed(ids).await().succeeded();
      }
      browser.open("http://127.0.0.1:" + port);
      awaitText("#dictionaries", "+90,000 in the last 3 loads");
      awaitText("#verdict", "Healthy");
      assertThat(browser.text("#loads")).contains("as version 3, with 50,000 new");
      assertThat(browser.texts("#loads bdi")).containsExactly("hour-3", MARKUP, "hour-1");
      assertThat(browser.texts("#injected")).isEmpty();
      browser.photograph("3-healthy");

      // From here on, only the page's own refresh brings news.
      cluster.signal("KILL", 2);
      try (Cli.Running _ =
          cli.start("load", "user_id", "-", "--id", "hour-4", "--part", "0/2").feed("a")) {
        awaitText("#loads", "No writer is running for part 1 of 2");
        awaitText("#verdict", "2 of 3");
        assertThat(browser.text("#verdict h2")).isEqualTo("Degraded, but loads commit");
        assertThat(browser.text("#dictionaries")).contains("256 of 256 degraded");
        assertThat(browser.texts("#nodes .state")).containsExactly("Down", "Up", "Up");
        browser.photograph("3-degraded");
      }

      cluster.signal("KILL", 1);
      awaitText("#verdict", "Start the voters that are down");
      assertThat(browser.text("#verdict h2")).isEqualTo("Loads can't commit");
      browser.photograph("3-leaderless");
    }
  }

  @Test
  void aThousandHealthyNodesTakeFewScreens() throws Exception {
    try (WebServer server = serve(new MadeUp(1000, 3, false).status())) {
      browser.open(server.url());
      assertThat(browser.text("#verdict")).contains("Healthy", "1,000 of 1,000");
      assertThat(browser.texts(".racks .square.up")).hasSize(1000);
      assertThat(browser.texts("#nodes td.state")).as("the voters").hasSize(5);
      assertThat(browser.measure("scrollHeight")).isLessThan(2000);
      browser.photograph("1000-healthy");
    }
  }

  @Test
  void aDeadRackDoesNotHideOtherTrouble() throws Exception {
    try (WebServer server = serve(new MadeUp(1000, 3, true).status())) {
      browser.open(server.url());
      assertThat(browser.texts(".racks .square.down")).hasSize(41);
      assertThat(browser.text("#nodes table"))
          .contains("Silent for 3 min", "The disk is full.", "Draining");
      assertThat(browser.text("#dictionaries")).contains("700 of 1,800 replicas, 320 under way");
      assertThat(browser.measure("scrollHeight")).isLessThan(2400);
      browser.photograph("1000-degraded");

      browser.resize(400, 800);
      assertThat(browser.measure("scrollWidth")).as("on a phone").isLessThanOrEqualTo(400);
      browser.photograph("1000-degraded-phone");
    }
  }

  @Test
  void racksAndMessagesStayTextAndLongListsAreCut() {
    ClusterStatus usual = new MadeUp(100, 4096, false).status();
    ClusterStatus.NodeStatus odd =
        new ClusterStatus.NodeStatus(
            100,
            MARKUP,
            MARKUP,
            true,
            false,
            false,
            0,
            0,
            0,
            0,
            0,
            MARKUP,
            0,
            FormatLevel.newest());
    ClusterStatus status =
        new ClusterStatus(
            "",
            MARKUP,
            true,
            List.of(MARKUP),
            Stream.concat(usual.nodes().stream(), Stream.of(odd)).toList(),
            usual.dictionaries(),
            usual.loads(),
            usual.history(),
            FormatLevel.newest(),
            List.of(),
            usual.witness(),
            List.of());
    try (WebServer server = serve(status)) {
      browser.open(server.url());
      assertThat(browser.texts("#injected")).isEmpty();
      assertThat(browser.texts("#verdict li")).containsExactly(MARKUP);
      assertThat(browser.texts(".racks small")).contains(MARKUP);
      assertThat(browser.text("#dictionaries")).contains("and 4,071 more");
    }
  }
}
