package dev.permacode.bench.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.bench.check.ColumnReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TrafficTest {
  private static final long KNOWN = 300_000;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 64, 65, 10_007})
  void aPermutationHitsEveryNumberOnce(long size) {
    assertThat(LongStream.range(0, size).map(new Permutation(size, 7)::apply).sorted().toArray())
        .isEqualTo(LongStream.range(0, size).toArray());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 5, 64, 65, 10_007, 20_000})
  void aPermutationCanBeUndone(long size) {
    Permutation permutation = new Permutation(size, 7);
    assertThat(LongStream.range(0, size))
        .allMatch(i -> permutation.invert(permutation.apply(i)) == i);
  }

  @ParameterizedTest
  @EnumSource
  void differentIdsHaveDifferentStrings(Workload workload) {
    assertThat(strings(workload, 300_000).stream().distinct().count()).isEqualTo(300_000);
  }

  @Test
  void eachWorkloadHasTheShapeItIsNamedFor() {
    assertThat(strings(Workload.STANDARD, 100))
        .allMatch(id -> UUID.fromString(id).version() == 4 && UUID.fromString(id).variant() == 2);
    List<String> prefixed = strings(Workload.PREFIX, 100);
    assertThat(prefixed)
        .allMatch(id -> id.length() == 136 && id.regionMatches(0, prefixed.getFirst(), 0, 100));
    assertThat(strings(Workload.ORDINARY_136, 100)).allMatch(id -> id.length() == 136);
    assertThat(strings(Workload.EQUAL_HASHCODE, 100))
        .allMatch(id -> id.length() == 72 && id.hashCode() == "Aa".repeat(36).hashCode());
    assertThat(strings(Workload.ORDINARY_72, 100)).allMatch(id -> id.length() == 72);
    assertThat(strings(Workload.MIXED, 1_000_000))
        .anyMatch(id -> id.length() > 1000)
        .anyMatch(id -> id.contains("@"))
        .anyMatch(id -> id.contains("用户"));
  }

  @ParameterizedTest
  @EnumSource(names = {"STANDARD", "MIXED", "HOT_ID"})
  void anHourHasItsNewAndReturningRowsShuffled(Workload workload) {
    Rows hour = traffic(workload).hour(KNOWN);
    assertThat(hour.count()).isEqualTo(83_000);
    assertThat(ids(hour).filter(id -> id >= KNOWN).count()).isEqualTo(33_000);
    assertThat(ids(hour).filter(id -> id >= KNOWN).distinct().sorted().toArray())
        .isEqualTo(LongStream.range(KNOWN, KNOWN + 25_000).toArray());
    assertThat(ids(hour).limit(1000).filter(id -> id >= KNOWN).count()).isBetween(330L, 470L);
    long hotRows = (long) (83_000 * workload.hotShare());
    assertThat(ids(hour).filter(id -> id == 0).count()).isBetween(hotRows, hotRows + 100);
  }

  @Test
  void theFullHourHasFifteenToTwentyMillionReturningUsers() {
    BitSet returning = new BitSet();
    ids(new Traffic(Workload.STANDARD, 1, 1, 32).hour(300_000_000))
        .filter(id -> id < 300_000_000)
        .forEach(id -> returning.set((int) id));
    assertThat(returning.cardinality()).isBetween(15_000_000, 20_000_000);
    assertThat(returning.get(270_000_000, 300_000_000).cardinality()).isGreaterThan(1_500_000);
  }

  @Test
  void returningIdsCanBeMostlyRecentOrAbsent() {
    long known = 60_000_000;
    Rows recent = new Traffic(Workload.STANDARD, 1, 0.001, 32, Returning.RECENT).hour(known);
    long[] ages = ids(recent).filter(id -> id < known).distinct().map(id -> known - id).toArray();
    long day = 24 * 25_000;
    assertThat(100 * LongStream.of(ages).filter(age -> age <= day).count() / ages.length)
        .isBetween(58L, 63L);
    assertThat(100 * LongStream.of(ages).filter(age -> age > 30 * day).count() / ages.length)
        .isBetween(9L, 12L);
    Rows none = new Traffic(Workload.MIXED, 1, 0.001, 32, Returning.NONE).hour(known);
    assertThat(ids(none).min()).hasValue(known);
  }

  @Test
  void rivalHoursShareFourFifthsOfTheirNewIdsAndLeaveNoGap() {
    Traffic traffic = traffic(Workload.STANDARD);
    LongStream all = LongStream.range(0, 3).flatMap(r -> ids(traffic.rivalHour(KNOWN, (int) r)));
    assertThat(all.filter(id -> id >= KNOWN).distinct().sorted().toArray())
        .isEqualTo(LongStream.range(KNOWN, KNOWN + 20_000 + 3 * 5_000).toArray());
  }

  @ParameterizedTest
  @EnumSource
  void partsWrittenApartMakeTheWholeHour(Format format, @TempDir Path folder) throws IOException {
    Traffic traffic = new Traffic(Workload.MIXED, 1, 0.0001, 5);
    Input input = new Input(traffic.hour(KNOWN), format, folder);
    input.write(traffic, new Share(1, 2));
    assertThat(folder.toFile().list()).hasSize(2);
    input.write(traffic, new Share(0, 2));
    Speller speller = traffic.speller();
    for (int file = 0; file < 5; file++) {
      try (ColumnReader reader = ColumnReader.open(input.file(file), format, Input.COLUMN)) {
        for (long row = 0; row < input.rows().count(file); row++) {
          assertThat(reader.next()).isTrue();
          assertThat(reader.string()).isEqualTo(speller.spell(input.rows().id(file, row)));
        }
        assertThat(reader.next()).isFalse();
      }
    }
  }

  private static Traffic traffic(Workload workload) {
    return new Traffic(workload, 1, 0.001, 32);
  }

  private static LongStream ids(Rows rows) {
    return LongStream.range(0, rows.count()).map(rows.idOfRow());
  }

  private static List<String> strings(Workload workload, long count) {
    Speller speller = traffic(workload).speller();
    return LongStream.range(0, count).mapToObj(id -> new String(speller.spell(id), UTF_8)).toList();
  }
}
