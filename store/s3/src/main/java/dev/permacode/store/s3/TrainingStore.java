package dev.permacode.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * Just enough of S3, in memory, to show the JVM which of the SDK's code to cache or compile. It has
 * one bucket and one client, and takes only plain keys.
 */
public final class TrainingStore implements AutoCloseable {
  private static final byte[] NOTHING = {};

  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private final Map<String, SortedMap<Integer, byte[]>> uploads = new HashMap<>();
  private final HttpServer server;

  private record Answer(int status, byte[] body) {
    static Answer of(int status, String root, String fields) {
      return new Answer(status, "<%s>%s</%s>".formatted(root, fields, root).getBytes(UTF_8));
    }
  }

  TrainingStore() throws IOException {
    // Or each answer waits 40 ms for an acknowledgement.
    System.getProperties().putIfAbsent("sun.net.httpserver.nodelay", "true");
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", this::serve);
    server.start();
  }

  /** From now on this process's s3:// paths lead to it, whatever its user's settings say. */
  public static TrainingStore start() throws IOException {
    TrainingStore store = new TrainingStore();
    S3Store.usualSettings = store::settings;
    return store;
  }

  S3ClientBuilder settings() {
    return S3Client.builder()
        .endpointOverride(URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
        .region(Region.US_EAST_1)
        .fipsEnabled(false)
        .dualstackEnabled(false)
        .credentialsProvider(
            StaticCredentialsProvider.create(AwsBasicCredentials.create("none", "none")));
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      Answer answer = answer(exchange);
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.getResponseHeaders().set("Content-Length", "" + answer.body.length);
        exchange.sendResponseHeaders(answer.status, -1);
      } else {
        exchange.sendResponseHeaders(
            answer.status, answer.body.length > 0 ? answer.body.length : -1);
        exchange.getResponseBody().write(answer.body);
      }
    }
  }

  private Answer answer(HttpExchange exchange) throws IOException {
    String key = exchange.getRequestURI().getPath().replaceFirst("/[^/]*/?", "");
    Map<String, String> query = new HashMap<>();
    for (String pair : Objects.toString(exchange.getRequestURI().getQuery(), "").split("&", -1)) {
      query.put(pair.replaceFirst("=.*", ""), pair.replaceFirst("[^=]*=?", ""));
    }
    byte[] sent = exchange.getRequestBody().readAllBytes();
    byte[] object = objects.get(key);
    String method = exchange.getRequestMethod();
    String upload = query.get("uploadId");
    exchange.getResponseHeaders().set("ETag", etagOf(object == null ? sent : object));
    exchange.getResponseHeaders().set("Last-Modified", "Thu, 01 Jan 1970 00:00:00 GMT");
    if (query.containsKey("list-type")) {
      return list(query.getOrDefault("prefix", ""));
    } else if (query.containsKey("uploads")) {
      String id = UUID.randomUUID().toString();
      uploads.put(id, new TreeMap<>());
      return Answer.of(200, "InitiateMultipartUploadResult", "<UploadId>" + id + "</UploadId>");
    } else if (upload != null) {
      SortedMap<Integer, byte[]> parts = Objects.requireNonNull(uploads.get(upload));
      if (method.equals("POST")) {
        ByteArrayOutputStream whole = new ByteArrayOutputStream();
        parts.values().forEach(whole::writeBytes);
        parts.clear();
        objects.put(key, whole.toByteArray());
      } else if (method.equals("PUT")) {
        parts.put(Integer.parseInt(query.getOrDefault("partNumber", "1")), sent);
      }
      return Answer.of(200, "Result", "<ETag>0</ETag>");
    } else if (method.equals("PUT")) {
      if (object != null && exchange.getRequestHeaders().containsKey("If-None-Match")) {
        return Answer.of(412, "Error", "<Code>PreconditionFailed</Code>");
      }
      objects.put(key, sent);
      return new Answer(200, NOTHING);
    } else if (method.equals("DELETE")) {
      objects.remove(key);
      return new Answer(204, NOTHING);
    }
    return object == null
        ? Answer.of(404, "Error", "<Code>NoSuchKey</Code>")
        : get(exchange, object);
  }

  private static Answer get(HttpExchange exchange, byte[] object) {
    String range = exchange.getRequestHeaders().getFirst("Range");
    if (range == null || object.length == 0) {
      return new Answer(range == null ? 200 : 416, object);
    }
    String[] ends = range.split("[=-]", -1);
    int first = Integer.parseInt(ends[1]);
    int last = Math.min(Integer.parseInt(ends[2]), object.length - 1);
    exchange
        .getResponseHeaders()
        .set("Content-Range", "bytes %d-%d/%d".formatted(first, last, object.length));
    return new Answer(206, Arrays.copyOfRange(object, first, last + 1));
  }

  private Answer list(String prefix) {
    Set<String> entries = new TreeSet<>();
    for (var object : objects.subMap(prefix, prefix + Character.MAX_VALUE).entrySet()) {
      String key = object.getKey();
      int slash = key.indexOf('/', prefix.length());
      entries.add(
          slash < 0
              ? "<Contents><Key>%s</Key><Size>%d</Size><ETag>%s</ETag><LastModified>1970-01-01T00:00:00Z</LastModified></Contents>"
                  .formatted(key, object.getValue().length, etagOf(object.getValue()))
              : "<CommonPrefixes><Prefix>%s/</Prefix></CommonPrefixes>"
                  .formatted(key.substring(0, slash)));
    }
    return Answer.of(
        200, "ListBucketResult", "<IsTruncated>false</IsTruncated>" + String.join("", entries));
  }

  private static String etagOf(byte[] object) {
    return "\"" + System.identityHashCode(object) + "\"";
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
