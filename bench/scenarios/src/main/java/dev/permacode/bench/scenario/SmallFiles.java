package dev.permacode.bench.scenario;

import dev.permacode.bench.data.Input;
import dev.permacode.bench.data.Traffic;
import dev.permacode.bench.lab.Bucket;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Whether a load's time grows faster than the number of its files. */
@Command(name = "small-files", description = "Load many files of 100 rows, and a tenth as many.")
public final class SmallFiles extends Scenario {
  private static final double SCALE_OF_A_FILE = 100 / 83e6;

  @Option(names = "--most", description = "Default: 50,000.")
  private int most = 50_000;

  @Option(names = "--runs", description = "Of each number. Default: 3.")
  private int runs = 3;

  @Option(names = "--bucket", description = "s3://BUCKET, to load from and to that.")
  private @Nullable String bucket;

  @Override
  String run(Lab lab, Report report) throws IOException {
    Map<Integer, List<Figures>> byFiles = new TreeMap<>();
    for (int run = 1; run <= runs; run++) {
      for (int files : List.of(Math.ceilDiv(most, 10), most)) {
        Traffic traffic =
            new Traffic(
                lab.traffic().workload(), lab.traffic().seed(), files * SCALE_OF_A_FILE, files);
        Input input = lab.write("hour", traffic.hour(lab.ledger().size()));
        Figures load =
            bucket == null ? lab.timedLoad(input) : new Bucket(bucket).timedLoad(lab, input);
        byFiles
            .computeIfAbsent(files, _ -> new ArrayList<>())
            .add(report.add(files + " files, run " + run, load));
        lab.clearScratch();
      }
    }
    return byFiles.entrySet().stream()
        .map(each -> report.sumUp(each.getKey() + " files", each.getValue()))
        .collect(Collectors.joining("; "));
  }
}
