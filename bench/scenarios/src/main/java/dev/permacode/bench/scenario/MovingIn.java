package dev.permacode.bench.scenario;

import static dev.permacode.bench.lab.Figures.WALL;
import static dev.permacode.bench.lab.Figures.show;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.data.Permutation;
import dev.permacode.bench.data.Rows;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Lab;
import dev.permacode.bench.lab.Report;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

/** What imported codes and erasures cost. */
@Command(
    name = "moving-in",
    description =
        "Time hours and decoding before and after an import of the same pairs, then an erasure.")
public final class MovingIn extends Scenario {
  private static final int RUNS = 3;
  private static final long CODES = 10_000_000;
  private static final long ERASED = 10_000;

  @Override
  String run(Lab lab, Report report) throws IOException {
    long codes = Math.min(CODES, lab.ledger().size());
    double hour = Figures.median(lab.timedHours("native hour", RUNS, report)).get(WALL);
    double decode = Decode.medianSeconds("native decode", lab, codes, RUNS, report);

    Input values = lab.write("all", lab.traffic().distinct(0, lab.ledger().size()));
    Input pairs = Lab.outputOf(values);
    lab.cluster().run("encode", Lab.DICTIONARY, values.folder(), "--out", pairs.folder());
    double loading = report.add("first load of as many", lab.loadApart(values)).get(WALL);
    double moving = report.add("import", lab.importAfresh(pairs)).get(WALL);
    lab.clearScratch();

    double decodeAfter = Decode.medianSeconds("imported decode", lab, codes, RUNS, report);
    double hourAfter = Figures.median(lab.timedHours("imported hour", RUNS, report)).get(WALL);
    return "import takes %s times as long as a load; then the hour %s, and decoding %s; erased in %s s"
        .formatted(
            show(moving / loading),
            show(hourAfter / hour),
            show(decodeAfter / decode),
            show(erase(lab, report)));
  }

  /** Beside an hour, whose check shows that the erased ids keep their codes. */
  private static double erase(Lab lab, Report report) throws IOException {
    long size = lab.ledger().size();
    Input ids =
        lab.write(
            "erased", Rows.even(Math.min(ERASED, size), 1, size, new Permutation(size, 0)::apply));
    Input hour = lab.writeNextHour();
    Figures took = new Figures();
    JsonNode load =
        lab.loadBeside(
            hour,
            _ -> {
              long start = System.nanoTime();
              for (List<String> options : List.of(List.of("--no-wait"), List.<String>of())) {
                JsonNode receipt =
                    lab.cluster()
                        .run(
                            "erase",
                            Lab.DICTIONARY,
                            ids.folder(),
                            "--confirm",
                            Lab.DICTIONARY,
                            options);
                if (receipt.required("found").asLong() != ids.rows().count()
                    || !receipt.required("unreached").isEmpty()) {
                  throw new BenchException("The erasure is not whole: " + receipt);
                }
                took.with(
                    receipt.required("state").asString() + "_s", (System.nanoTime() - start) / 1e9);
              }
            });
    lab.noteVersionBefore(load);
    lab.check(hour, load);
    return report.add("erase", took).get("gone_s");
  }
}
