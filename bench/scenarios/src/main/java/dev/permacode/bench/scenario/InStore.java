package dev.permacode.bench.scenario;

import dev.permacode.bench.lab.Bucket;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The hour from and to an object store, in turns with the same on the local disk. */
@Command(name = "s3", description = "Load hours from and to an S3 store, against local ones.")
public final class InStore extends Scenario {
  @Option(
      names = "--bucket",
      required = true,
      description = "s3://BUCKET, which is left with all objects.")
  private String bucket = "";

  @Option(names = "--hours", description = "Of each kind. Default: 3.")
  private int hours = 3;

  @Override
  String run(Lab lab, Report report) throws IOException {
    List<Figures> local = new ArrayList<>();
    List<Figures> stored = new ArrayList<>();
    for (int hour = 1; hour <= hours; hour++) {
      local.add(report.add("local " + hour, lab.timedLoad(lab.writeNextHour())));
      lab.clearScratch();
      stored.add(report.add("s3 " + hour, new Bucket(bucket).timedLoad(lab, lab.writeNextHour())));
      lab.clearScratch();
    }
    return "%s; %s; the store's own time %s s"
        .formatted(
            report.sumUp("s3", stored),
            report.sumUp("local", local),
            Figures.show(Figures.median(stored).get("store_s")));
  }
}
