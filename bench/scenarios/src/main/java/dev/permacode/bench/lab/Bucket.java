package dev.permacode.bench.lab;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.data.Input;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import tools.jackson.databind.JsonNode;

/** A prefix in the store that the AWS variables name. Files go there and back through curl. */
public record Bucket(String url) {
  /** A load from and to the store, and the store's own time for giving and taking those bytes. */
  public Figures timedLoad(Lab lab, Input input) throws IOException {
    String hour = url + "/" + UUID.randomUUID();
    Input output = Lab.outputOf(input);
    copy(input, "upload-file", hour + "/in");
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
    copy(output, "output", hour + "/out");
    double own =
        copy(input.in(lab.scratch("fetched")), "output", hour + "/in")
            + copy(output, "upload-file", hour + "/again");
    lab.check(input, load.result());
    return lab.describe(load).with("store_s", own);
  }

  /** The direction is curl's option for the local file. Returns the seconds that it took. */
  private static double copy(Input files, String direction, String prefix) throws IOException {
    List<String> lines =
        new ArrayList<>(
            List.of(
                option("aws-sigv4", "aws:amz:" + variable("AWS_REGION") + ":s3"),
                option(
                    "user",
                    variable("AWS_ACCESS_KEY_ID") + ":" + variable("AWS_SECRET_ACCESS_KEY")),
                option("header", "x-amz-content-sha256: UNSIGNED-PAYLOAD")));
    for (int file = 0; file < files.rows().files(); file++) {
      lines.add(option(direction, files.file(file)));
      lines.add(
          option(
              "url",
              prefix.replace("s3:/", variable("AWS_ENDPOINT_URL"))
                  + "/"
                  + files.file(file).getFileName()));
    }
    Path orders = Files.write(Files.createTempFile("bench", ".curl"), lines);
    try {
      long start = System.nanoTime();
      Child.run(
          List.of(
              "curl",
              "-sS",
              "--fail",
              "--fail-early",
              "--parallel",
              "--parallel-immediate",
              "--create-dirs",
              "--config",
              orders.toString()));
      return Meter.secondsSince(start);
    } finally {
      Files.delete(orders);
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
