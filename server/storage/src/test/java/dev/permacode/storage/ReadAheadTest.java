package dev.permacode.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.strings.Strings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No lookup may wait for a page of its own, and a few lookups may not read the whole file. */
class ReadAheadTest {
  private static final int VERSIONS = 9;
  private static final int PER_VERSION = 15_000;

  private final Reference reference = new Reference(1, 64, 1);
  private final TestReplica replica = new TestReplica(reference, 1);

  @ParameterizedTest
  @CsvSource({"true, 7, 1.01", "true, 9001, 0.4", "false, 7, 1.01", "false, 9001, 0.4"})
  void asksForEveryPageThatLookupsRead(boolean uniform, int stride, double mostRead) {
    IntFunction<String> value =
        uniform ? n -> UUID.nameUUIDFromBytes(bytesOf(n)).toString() : Reference::value;
    for (int version = 0; version < VERSIONS; version++) {
      int first = version * PER_VERSION;
      TestReplica.load(
          IntStream.range(first, first + PER_VERSION).mapToObj(value).toList(), replica);
      replica.tidy();
    }
    List<String> asked = new ArrayList<>();
    for (int n = 0; n < (VERSIONS + 2) * PER_VERSION; n += stride) {
      asked.add(value.apply(n));
    }
    Chain chain = replica.holdings.shard(0).chain();
    assertThat(chain.links()).as("a merged slab and a staged one").hasSize(2);
    long size = reference.head().size();
    Strings strings = Reference.toStrings(asked);
    long[] hashes = reference.spec.hash().ofAll(strings);
    long[] codes = new long[hashes.length];
    ChainReader reader = new ChainReader(1);

    replica.disk.cold = false;
    replica.disk.evict();
    reader.encode(chain, size, strings, hashes, 0, codes.length, codes);
    assertThat(replica.disk.pageFaults).as("without read-ahead").isGreaterThan(20);

    replica.disk.evict();
    replica.disk.cold = true;
    long[] whenWarm = codes.clone();
    Arrays.fill(codes, 0);
    reader.encode(chain, size, strings, hashes, 0, codes.length, codes);
    assertThat(replica.disk.pageFaults).isZero();
    assertThat(replica.disk.cachedShare()).isLessThan(mostRead);

    replica.disk.evict();
    assertThat(codes).isEqualTo(whenWarm);
    TestReplica.decode(chain, Arrays.stream(codes).filter(code -> code != 0).toArray());
    assertThat(replica.disk.pageFaults).isZero();
    assertThat(replica.disk.cachedShare()).isLessThan(mostRead);
  }

  private static byte[] bytesOf(int number) {
    return new byte[] {(byte) number, (byte) (number >> 8), (byte) (number >> 16)};
  }
}
