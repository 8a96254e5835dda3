package dev.permacode.bench.lab;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.Parallel;
import dev.permacode.bench.data.Input;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** A prefix in the store that the AWS variables name. Files go there and back through curl. */
public record Bucket(String url) {
  /** A load from and to the store, and the store's own time for giving and taking those bytes. */
  public Figures timedLoad(Lab lab, Input input) throws IOException {
    String hour = url + "/" + UUID.randomUUID();
    Input output = Lab.outputOf(input);
    put(input, hour + "/in");
    Meter.Measured<JsonNode> load =
        lab.measure(
            () ->
                lab.cluster()
                    .run(
                        "load",
                        Lab.DICTIONARY,
                        hour + "/in",
                        "--out",
                        hour + "/out",
                        "--codes-only"));
    transfer(output, hour + "/out", file -> option("output", file));
    double giving = transfer(input, hour + "/in", _ -> option("output", "/dev/null"));
    double taking = put(output, hour + "/again");
    lab.check(input, load.result());
    return lab.describe(load)
        .with("store_get_s", giving)
        .with("store_put_s", taking)
        .with("store_s", giving + taking);
  }

  private static double put(Input files, String prefix) throws IOException {
    return transfer(files, prefix, file -> option("upload-file", file));
  }

  /** With a curl for each core, since one has a single thread. Returns the seconds that it took. */
  private static double transfer(Input files, String prefix, Function<Path, String> localEnd)
      throws IOException {
    int count = Math.min(files.rows().files(), Runtime.getRuntime().availableProcessors());
    List<Path> orders = new ArrayList<>();
    try {
      while (orders.size() < count) {
        List<String> lines =
            new ArrayList<>(
                List.of(
                    option("aws-sigv4", "aws:amz:" + variable("AWS_REGION") + ":s3"),
                    option(
                        "user",
                        variable("AWS_ACCESS_KEY_ID") + ":" + variable("AWS_SECRET_ACCESS_KEY")),
                    option("header", "x-amz-content-sha256: UNSIGNED-PAYLOAD")));
        for (int file = orders.size(); file < files.rows().files(); file += count) {
          lines.add(localEnd.apply(files.file(file)));
          lines.add(
              option(
                  "url",
                  prefix.replace("s3:/", variable("AWS_ENDPOINT_URL"))
                      + "/"
                      + files.file(file).getFileName()));
        }
        orders.add(Files.write(Files.createTempFile("bench", ".curl"), lines));
      }
      long start = System.nanoTime();
      Parallel.allAtOnce(
          count,
          i ->
              Child.run(
                  List.of(
                      "curl",
                      "-sS",
                      "--fail",
                      "--fail-early",
                      "--create-dirs",
                      "--config",
                      orders.get(i).toString())));
      return Meter.secondsSince(start);
    } finally {
      for (Path each : orders) {
        Files.delete(each);
      }
    }
  }

  private static String option(String name, Object value) {
    return name + " = \"" + value.toString().replace("\\", "\\\\").replace("\"", "\\\"") + "\"";
  }

  private static String variable(String name) {
    return Optional.ofNullable(System.getenv(name))
        .orElseThrow(() -> new BenchException("--bucket needs $" + name + "."));
  }
}
