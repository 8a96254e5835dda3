package dev.permacode.faults.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A trial's bucket. The check itself uses it through curl, which waits out the store's faults.
 *
 * @param direct the store's own address
 * @param failing the way there that the product is given
 */
public record Bucket(String direct, String failing) {
  public static final String URL = "s3://lake";
  public static final String KEY = "permacode";
  public static final String SECRET = "not-a-secret";

  private static final String REGION = "us-east-1";
  private static final Pattern LISTED = Pattern.compile("<Key>(.*?)</Key>");

  Map<String, String> settings() {
    return Map.of(
        "AWS_ENDPOINT_URL",
        "http://" + failing,
        "AWS_ENDPOINT_URL_S3",
        "http://" + failing,
        "AWS_REGION",
        REGION,
        "AWS_ACCESS_KEY_ID",
        KEY,
        "AWS_SECRET_ACCESS_KEY",
        SECRET,
        "AWS_EC2_METADATA_DISABLED",
        "true",
        "AWS_CONFIG_FILE",
        "/dev/null",
        "AWS_SHARED_CREDENTIALS_FILE",
        "/dev/null");
  }

  public void create() {
    var _ = require("", "-XPUT");
  }

  void put(String key, Path file) {
    var _ = require(key, "-T", file.toString());
  }

  Optional<String> get(String key) {
    return request(key);
  }

  List<String> keysBelow(String prefix) {
    String listing = "?list-type=2&prefix=" + URLEncoder.encode(prefix, UTF_8);
    List<String> keys = new ArrayList<>();
    String from = "";
    while (true) {
      String page = require(listing + from);
      LISTED.matcher(page).results().forEach(key -> keys.add(key.group(1)));
      if (!page.contains("<IsTruncated>true<")) {
        return keys;
      }
      from = "&start-after=" + URLEncoder.encode(keys.getLast(), UTF_8);
    }
  }

  private String require(String path, String... options) {
    return request(path, options)
        .orElseThrow(() -> new IllegalStateException("The store answers 404 for lake/" + path));
  }

  /** Empty if there is no such object. */
  private Optional<String> request(String path, String... options) {
    List<String> command =
        new ArrayList<>(
            List.of(
                "curl",
                "-s",
                "--noproxy",
                "*",
                "-m",
                "10",
                "-w",
                "%{http_code}",
                "--aws-sigv4",
                "aws:amz:" + REGION + ":s3",
                "-u",
                KEY + ":" + SECRET,
                "-H",
                "x-amz-content-sha256: UNSIGNED-PAYLOAD",
                "http://" + direct + "/lake/" + path));
    command.addAll(List.of(options));
    long startNanos = System.nanoTime();
    try {
      while (true) {
        Process curl = new ProcessBuilder(command).start();
        String answer = new String(curl.getInputStream().readAllBytes(), UTF_8);
        if (curl.onExit().join().exitValue() == 0 && answer.matches("(?s).*(200|404)")) {
          return Optional.of(answer.substring(0, answer.length() - 3))
              .filter(_ -> answer.endsWith("200"));
        } else if (System.nanoTime() - startNanos > Recorder.PATIENCE.toNanos()) {
          throw new IOException("The store answers " + answer);
        }
        Waits.sleep(100);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
