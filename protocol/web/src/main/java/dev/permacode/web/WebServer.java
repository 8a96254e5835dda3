package dev.permacode.web;

import com.sun.management.UnixOperatingSystemMXBean;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import dev.permacode.core.env.Address;
import dev.permacode.core.security.Credential;
import dev.permacode.core.security.PortSecurity;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;

/** An HTTP port that lets a request through only with the role that its route needs. */
public final class WebServer implements AutoCloseable {
  private static final String MAX_CONNECTIONS = "jdk.httpserver.maxConnections";
  private static final String MAX_IDLE_CONNECTIONS = "sun.net.httpserver.maxIdleConnections";
  private static final int MOST_CONNECTIONS = 2048;

  /** A request's buffers and headers take half of this. */
  private static final int HEAP_BYTES_PER_REQUEST = 512 << 10;

  /** Far more than one takes that has sent nothing. */
  private static final int HEAP_BYTES_PER_CONNECTION = 16 << 10;

  private static final int DESCRIPTORS_PER_CONNECTION = 4;

  private static final String USUAL_CONNECTIONS = String.valueOf(MOST_CONNECTIONS);

  static {
    // The JDK's server has no other settings than these properties, and by default no limits.
    Map.of(
            "sun.net.httpserver.maxReqTime",
            "30",
            "sun.net.httpserver.maxRspTime",
            "600",
            "sun.net.httpserver.maxReqHeaderSize",
            "65536",
            "sun.net.httpserver.nodelay",
            "true",
            // Beyond this number it would hang up on callers without telling them.
            MAX_IDLE_CONNECTIONS,
            USUAL_CONNECTIONS,
            MAX_CONNECTIONS,
            USUAL_CONNECTIONS)
        .forEach(System.getProperties()::putIfAbsent);
  }

  private final HttpServer server;
  private final RequestThreads workers;
  private final Address address;

  private WebServer(HttpServer server, String host, RequestThreads workers) {
    this.workers = workers;
    this.server = server;
    address = new Address(host, server.getAddress().getPort());
    server.setExecutor(workers);
    server.start();
  }

  /**
   * For a port that must answer whoever else connects, in a process that has better uses for its
   * memory. The limits on connections hold for every server of this process, if none has started.
   */
  public static WebServer startFrugal(
      Address address, List<String> names, PortSecurity security, List<Route> routes) {
    long heap = Runtime.getRuntime().maxMemory();
    int requests = (int) Math.min(heap / HEAP_BYTES_PER_REQUEST, MOST_CONNECTIONS);
    long descriptors =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : Long.MAX_VALUE;
    long connections =
        Math.min(heap / HEAP_BYTES_PER_CONNECTION, descriptors / DESCRIPTORS_PER_CONNECTION);
    System.getProperties().replace(MAX_CONNECTIONS, USUAL_CONNECTIONS, String.valueOf(connections));
    int share = (int) Math.min(requests, connections / 4);
    System.getProperties().replace(MAX_IDLE_CONNECTIONS, USUAL_CONNECTIONS, String.valueOf(share));
    return start(address, names, security, routes, new RequestThreads(share));
  }

  /**
   * Answers each connection's request at once. Costly routes belong behind a {@link RequestGate}.
   *
   * @param names by which it may also be called without TLS
   */
  public static WebServer start(
      Address address, List<String> names, PortSecurity security, List<Route> routes) {
    return start(address, names, security, routes, new RequestThreads(Integer.MAX_VALUE));
  }

  private static WebServer start(
      Address address,
      List<String> names,
      PortSecurity security,
      List<Route> routes,
      RequestThreads workers) {
    MetricsPage.preload();
    InetSocketAddress local = security.resolve(address);
    Credential credential = security.credential().orElse(null);
    try {
      HttpServer server =
          credential == null ? HttpServer.create(local, 0) : https(local, credential.sslContext());
      SiteGuard guard =
          credential == null
              ? SiteGuard.forPlainText(Stream.concat(Stream.of(address.host()), names.stream()))
              : SiteGuard.forTls();
      server.createContext("/", new Dispatcher(routes, guard, security, workers));
      return new WebServer(server, address.host(), workers);
    } catch (IOException e) {
      throw PortSecurity.cannotListen(address, e);
    }
  }

  private static HttpServer https(InetSocketAddress local, SSLContext context) throws IOException {
    HttpsServer server = HttpsServer.create(local, 0);
    server.setHttpsConfigurator(
        new HttpsConfigurator(context) {
          @Override
          public void configure(HttpsParameters parameters) {
            SSLParameters tls = context.getDefaultSSLParameters();
            tls.setProtocols(new String[] {Credential.PROTOCOL});
            // The dispatcher refuses a caller that has none, but for a liveness probe.
            tls.setWantClientAuth(true);
            parameters.setSSLParameters(tls);
          }
        });
    return server;
  }

  /** Where it listens, with the port that the system chose if it was asked for port 0. */
  public Address address() {
    return address;
  }

  /** As a browser needs it, without a final slash. */
  public String url() {
    return (server instanceof HttpsServer ? "https://" : "http://") + address;
  }

  /** Hangs up on further requests, and gives those that have begun this long to be answered. */
  public void finish(Duration time) throws InterruptedException {
    workers.finish(time);
  }

  @Override
  public void close() {
    server.stop(0);
    workers.close();
  }
}
