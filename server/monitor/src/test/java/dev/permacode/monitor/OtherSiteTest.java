package dev.permacode.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.permacode.core.env.Address;
import dev.permacode.core.security.PortSecurity;
import dev.permacode.core.security.Role;
import dev.permacode.net.NettyTransport;
import dev.permacode.testkit.Cli;
import dev.permacode.web.Route;
import dev.permacode.web.WebResponse;
import dev.permacode.web.WebServer;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The guards against other sites, with the headers that a real browser sends. */
class OtherSiteTest {
  private static final Address ANY_PORT = new Address("127.0.0.1", 0);
  private static final String PAGE =
      """
      <!doctype html><body><script>
      const json = {"Content-Type": "application/json"};
      const embed = (tag, src) => new Promise(done =>
        document.body.append(Object.assign(document.createElement(tag), {src, onload: done, onerror: done})));
      Promise.allSettled([
        fetch("WEB/load", {method: "POST", body: "1", headers: json}),
        fetch("WEB/load", {method: "POST", body: "1", mode: "no-cors"}),
        fetch("WEB/read"),
        fetch("WEB/read", {mode: "no-cors"}),
        embed("img", "WEB/read"),
        embed("script", "WEB/read"),
        embed("iframe", "WEB/read"),
        fetch("http://NODE/", {method: "POST", body: "PRMCODE", mode: "no-cors"}),
      ]).then(() => document.body.innerHTML = "<p>done</p>");
      </script>
      """;

  private final AtomicInteger served = new AtomicInteger();

  @Test
  void aPageOnAnotherSiteReachesNoLoopbackPort() throws Exception {
    Route.Handler counted = _ -> WebResponse.html("<p>visit " + served.incrementAndGet());
    List<Route> routes =
        List.of(Route.get("/read", Role.READ, counted), Route.post("/load", Role.LOAD, 9, counted));
    HttpServer otherSite = HttpServer.create(new InetSocketAddress(ANY_PORT.host(), 0), 0);
    try (WebServer web = WebServer.start(ANY_PORT, List.of(), PortSecurity.LOOPBACK_ONLY, routes);
        NettyTransport transport = new NettyTransport(1);
        Browser browser = new Browser()) {
      Address node =
          transport
              .listen(
                  ANY_PORT,
                  _ -> CompletableFuture.completedFuture(new byte[served.incrementAndGet()]))
              .address();
      byte[] page = PAGE.replace("WEB", web.url()).replace("NODE", node.toString()).getBytes(UTF_8);
      otherSite.createContext(
          "/",
          exchange -> {
            try (exchange) {
              exchange.sendResponseHeaders(200, page.length);
              exchange.getResponseBody().write(page);
            }
          });
      otherSite.start();

      browser.open("http://127.0.0.1:" + otherSite.getAddress().getPort());
      Cli.waitUntil(() -> browser.text("p").equals("done"));
      assertThat(served).hasValue(0);

      browser.open(web.url() + "/read");
      assertThat(browser.text("p")).isEqualTo("visit 1");
    } finally {
      otherSite.stop(0);
    }
  }
}
