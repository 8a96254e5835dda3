package dev.permacode.faults.check;

import static dev.permacode.faults.check.Event.Outcome.COMMITTED;
import static dev.permacode.faults.check.Event.Outcome.RULED_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.faults.check.Event.Call;
import dev.permacode.faults.check.Event.Input;
import dev.permacode.faults.check.Event.Load;
import dev.permacode.faults.check.Event.Outcome;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FloodsTest {
  @ParameterizedTest
  @CsvSource({
    "200, 50, 10001, it has hardly any known ones, true",
    "200, 50, 10001, it has another spelling, false",
    "200, 50, 10000, it has hardly any known ones, false",
    "2000, 50, 18000, it has hardly any known ones, false",
    "200, 150, 10001, it has hardly any known ones, false"
  })
  void onlyARealFloodExplainsARefusal(
      int held, int known, int unknown, String message, boolean isExplained) {
    Load before = load(10, 0, held, COMMITTED, "");
    Load refused = load(20, held - known, held + unknown, RULED_OUT, message);
    assertThat(Floods.explainRefusalOf(refused, List.of(before, refused))).isEqualTo(isExplained);
  }

  private static Load load(long start, int from, int to, Outcome outcome, String message) {
    List<String> values = IntStream.range(from, to).mapToObj(Integer::toString).toList();
    Call call = new Call("d", 0, "test", start, start + 5);
    return new Load(call, new Input("load-" + start, 0, 1, values), outcome, null, null, message);
  }
}
