package dev.permacode.pipeline.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.pipeline.manifest.Part;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A load whose parts each have a folder, of which one is deleted. */
final class LostPartsTest {
  @Test
  void aPartUnderAnotherDayIsNotForgotten() throws Exception {
    List<String> hours = List.of("day=4/hour=22", "day=4/hour=23", "day=5/hour=0", "day=5/hour=1");
    ObjectStore lake = new ObjectStore();
    for (int part = 1; part < hours.size(); part++) {
      ObjectStore own = new ObjectStore();
      Work work = new Work("all", new Part(part, 4), Map.of("a.txt", "rows" + part), Set.of());
      assertThat(work.run(own, () -> {}, () -> 1)).isNull();
      String folder = "/out/" + hours.get(part);
      own.objects.forEach((key, bytes) -> lake.objects.put(key.replace("/out", folder), bytes));
    }
    assertThat(LostParts.forget(lake.at("/out/" + hours.getFirst(), () -> {}), "all")).isOne();
    assertThat(Work.read(lake, "", () -> {})).hasSize(3);
    lake.objects.keySet().removeIf(key -> key.contains(hours.get(2)));
    assertThat(Work.read(lake, "", () -> {})).isNull();
  }
}
