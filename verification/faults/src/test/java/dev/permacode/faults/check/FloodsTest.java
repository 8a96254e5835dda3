package dev.permacode.faults.check;

import static dev.permacode.faults.check.Event.Outcome.COMMITTED;
import static dev.permacode.faults.check.Event.Outcome.RULED_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.faults.check.Event.Call;
import dev.permacode.faults.check.Event.Input;
import dev.permacode.faults.check.Event.Load;
import dev.permacode.faults.check.Event.Outcome;
import dev.permacode.faults.check.Event.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FloodsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "3 | 200  | 50  | 10001 | adds to the 200 of d; it has hardly any known ones   | true",
        "3 | 200  | 50  | 10001 | adds to the 200 of d; it has another spelling        | false",
        "3 | 200  | 50  | 10001 | adds to the 199 of d; it has hardly any known ones   | false",
        "2 | 200  | 50  | 10001 | adds to the 200 of d; it has hardly any known ones   | false",
        "3 | 200  | 50  | 10000 | adds to the 200 of d; it has hardly any known ones   | false",
        "3 | 200  | 150 | 10001 | adds to the 200 of d; it has hardly any known ones   | false",
        "3 | 2000 | 50  | 18000 | adds to the 2,000 of d; it has hardly any known ones | false"
      })
  void onlyARealFloodExplainsARefusal(
      int knownLoads, int held, int known, int unknown, String message, boolean isExplained) {
    List<Version> versions = new ArrayList<>();
    List<Load> runs = new ArrayList<>();
    for (int number = 1; number <= 1 + knownLoads; number++) {
      versions.add(new Version(number, "load-" + number, number == 1 ? held : 0, 0, held));
      runs.add(loadEachTwice(number, 0, held, COMMITTED, ""));
    }
    Load refused = loadEachTwice(9, held - known, held + unknown, RULED_OUT, message);
    runs.add(refused);
    assertThat(new Floods(versions, runs).explainRefusalOf(refused)).isEqualTo(isExplained);
  }

  private static Load loadEachTwice(int number, int from, int to, Outcome outcome, String message) {
    List<String> values = IntStream.range(2 * from, 2 * to).mapToObj(row -> "v" + row / 2).toList();
    Call call = new Call("d", 0, "test", 10L * number, 10L * number + 5);
    return new Load(call, new Input("load-" + number, 0, 1, values), outcome, null, null, message);
  }
}
