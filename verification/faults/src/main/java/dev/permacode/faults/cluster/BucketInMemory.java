package dev.permacode.faults.cluster;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_NO_CONTENT;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.permacode.core.env.Address;
import dev.permacode.faults.clients.Bucket;
import dev.permacode.faults.clients.Waits;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * As much of S3 as a witness needs, with an entrance for each zone. It stands in for MinIO where a
 * commit is timed, since MinIO's If-Match passes on a missing object, which costs a second request.
 */
public final class BucketInMemory implements Closeable {
  private static final Pattern PREFIX = Pattern.compile("(?:^|&)prefix=([^&]*)");

  /** A body has one char for each byte. */
  private record Answer(int status, String etag, String body) {}

  private final NavigableMap<String, Answer> objects = new TreeMap<>();
  private final List<HttpServer> entrances = new ArrayList<>();
  private final IntFunction<Address> ports;
  private final Set<Integer> zonesCutOff = ConcurrentHashMap.newKeySet();
  private volatile int requestMillis;
  private long writes;

  /** It takes the ports that have the numbers 1 to 3. */
  BucketInMemory(IntFunction<Address> ports) throws IOException {
    this.ports = ports;
    // Otherwise a body waits 40 ms for its headers to be acknowledged.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    for (int zone = 0; zone < Node.ZONES; zone++) {
      int own = zone;
      Address at = ports.apply(1 + zone);
      HttpServer entrance = HttpServer.create(new InetSocketAddress(at.host(), at.port()), 0);
      entrance.setExecutor(Thread::startVirtualThread);
      entrance.createContext("/", exchange -> serve(own, exchange));
      entrance.start();
      entrances.add(entrance);
    }
  }

  Bucket seenFrom(int zone) {
    String entrance = ports.apply(1 + zone).toString();
    return new Bucket(entrance, entrance);
  }

  /** The zone's requests wait, and arrive once it is mended. */
  public void cutOff(int zone) {
    zonesCutOff.add(zone);
  }

  public void slowDown(int millisPerRequest) {
    requestMillis = millisPerRequest;
  }

  void mend() {
    zonesCutOff.clear();
    requestMillis = 0;
  }

  private void serve(int zone, HttpExchange exchange) throws IOException {
    try (exchange) {
      String sent = new String(exchange.getRequestBody().readAllBytes(), ISO_8859_1);
      while (zonesCutOff.contains(zone)) {
        Waits.sleep(20);
      }
      Waits.sleep(requestMillis / 2);
      Answer answer = answer(exchange, sent);
      Waits.sleep(requestMillis / 2);
      byte[] body = answer.body().getBytes(ISO_8859_1);
      exchange.getResponseHeaders().set("ETag", answer.etag());
      exchange.getResponseHeaders().set("x-amz-request-id", "0");
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.getResponseHeaders().set("Content-Length", Integer.toString(body.length));
        exchange.sendResponseHeaders(answer.status(), -1);
      } else {
        exchange.sendResponseHeaders(answer.status(), body.length == 0 ? -1 : body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }

  private synchronized Answer answer(HttpExchange request, String sent) {
    String key = request.getRequestURI().getPath().replaceFirst("/[^/]*/?", "");
    return switch (request.getRequestMethod()) {
      case "PUT" -> put(key, request.getRequestHeaders(), sent);
      case "DELETE" -> {
        objects.remove(key);
        yield new Answer(HTTP_NO_CONTENT, "", "");
      }
      default ->
          key.isEmpty()
              ? list(String.valueOf(request.getRequestURI().getRawQuery()))
              : objects.getOrDefault(key, error(HTTP_NOT_FOUND, "NoSuchKey"));
    };
  }

  private Answer put(String key, Headers headers, String sent) {
    Answer old = objects.get(key);
    String expected = headers.getFirst("If-Match");
    if (old == null && expected != null) {
      return error(HTTP_NOT_FOUND, "NoSuchKey");
    } else if (old != null
        && (headers.containsKey("If-None-Match")
            || (expected != null && !expected.equals(old.etag())))) {
      return error(HTTP_PRECON_FAILED, "PreconditionFailed");
    }
    String etag = "\"%032x\"".formatted(++writes);
    boolean isChunked = headers.containsKey("x-amz-decoded-content-length");
    objects.put(key, new Answer(HTTP_OK, etag, isChunked ? withoutSignatures(sent) : sent));
    return new Answer(HTTP_OK, etag, "");
  }

  /** Each chunk follows a line that has its length, in hex, and its signature. */
  private static String withoutSignatures(String chunks) {
    StringBuilder bytes = new StringBuilder();
    int at = 0;
    for (int length; (length = Integer.parseInt(chunks, at, chunks.indexOf(';', at), 16)) > 0; ) {
      int start = chunks.indexOf('\n', at) + 1;
      bytes.append(chunks, start, start + length);
      at = start + length + 2;
    }
    return bytes.toString();
  }

  /** On one page, and with folders rolled up. A witness's names need no escaping. */
  private Answer list(String query) {
    Matcher found = PREFIX.matcher(query);
    String prefix = found.find() ? URLDecoder.decode(found.group(1), UTF_8) : "";
    Set<String> rows = new LinkedHashSet<>();
    objects
        .subMap(prefix, prefix + Character.MAX_VALUE)
        .forEach(
            (key, object) -> {
              int slash = key.indexOf('/', prefix.length());
              rows.add(
                  slash < 0
                      ? "<Contents><Key>%s</Key><Size>%d</Size><ETag>%s</ETag></Contents>"
                          .formatted(key, object.body().length(), object.etag())
                      : "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>"
                          .formatted(key.substring(0, slash + 1)));
            });
    String page = "<IsTruncated>false</IsTruncated>" + String.join("", rows);
    return new Answer(HTTP_OK, "", "<ListBucketResult>" + page + "</ListBucketResult>");
  }

  private static Answer error(int status, String code) {
    return new Answer(status, "", "<Error><Code>" + code + "</Code></Error>");
  }

  @Override
  public void close() {
    mend();
    entrances.forEach(it -> it.stop(0));
  }
}
