package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli.Result;
import dev.permacode.testkit.TestCluster;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Second spellings that are easy to miss. */
final class SubtleSpellingsTest extends Workbench {

  @BeforeEach
  void createDictionary(TestCluster cluster) throws Exception {
    create(cluster, new Model());
  }

  @ParameterizedTest
  @CsvSource({
    "Ann@x.com, Ann@X.com",
    "8f3c21d7-5be9-4d02-a6b1-7c40e95d13fa, d7213c8f-e95b-024d-a6b1-7c40e95d13fa"
  })
  void aRespellingThatLooksLikeAnyOtherIdIsRefused(String held, String other) throws Exception {
    loadAndCheck(List.of(held));
    String file = write("other.txt", List.of(other));

    run("load", file).failed(1, other, "two codes");
    run("encode", file, "--missing", "null", "--out", "out").failed(1, other, "two codes");
    assertThat(committedLoads()).hasSize(1);
    run("load", file, "--exact").succeeded();
    run("load", file).succeeded();
  }

  /** Holds some random UUIDs, and gives a file of the same in Microsoft's byte order. */
  private String heldGuids() throws Exception {
    Random random = new Random(1);
    List<String> ids =
        Stream.generate(
                () ->
                    new UUID(
                        (random.nextLong() & ~0xF000L) | 0x4000,
                        (random.nextLong() >>> 2) | Long.MIN_VALUE))
            .limit(100)
            .map(UUID::toString)
            .toList();
    loadAndCheck(ids);
    String fields = "^(..)(..)(..)(..)-(..)(..)-(..)(..)";
    return write(
        "guids.txt", ids.stream().map(id -> id.replaceAll(fields, "$4$3$2$1-$6$5-$8$7")).toList());
  }

  @Test
  void guidsInTheOtherByteOrderAreRefused() throws Exception {
    String file = heldGuids();

    run("load", file).failed(1, "Microsoft's byte order", "holds");
    run("encode", file, "--missing", "null", "--out", "out").failed(1, "Microsoft's byte order");
    run("load", file, "--exact").succeeded();
    run("load", file).succeeded();
  }

  @Test
  void guidsInTheOtherByteOrderAreRefusedInADictionaryOfUuids() throws Exception {
    run("alter", "--as", "uuid").succeeded();
    String file = heldGuids();

    run("load", file).failed(1, "Microsoft's byte order", "holds", "--exact");
    run("encode", file, "--missing", "null", "--out", "out").failed(1, "Microsoft's byte order");
    run("load", file, "--exact").succeeded();
    run("load", file).succeeded();
  }

  @Test
  void oneGuidInAnyFormIsRefusedInADictionaryOfUuids() throws Exception {
    run("alter", "--as", "uuid").succeeded();
    loadAndCheck(List.of("8f3c21d7-5be9-4d02-a6b1-7c40e95d13fa"));

    run("load", write("twin.txt", List.of("0xD7213C8FE95B024DA6B17C40E95D13FA")))
        .failed(1, "holds in the other byte order", "--exact");
    run("load", write("new.txt", List.of("0xD7213C8FE95B024DA6B17C40E95D13FB"))).succeeded();
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {"integer, '17    '", "uuid, \u00a08f3c21d7-5be9-4d02-a6b1-7c40e95d13fa"})
  void aKindThatWouldNotReadAHeldIdIsRefused(String kind, String held) throws Exception {
    run("load", write("held.csv", "id,n\n" + held + ",1\n"), "--column", "id").succeeded();

    run("alter", "--as", kind).failed(1, "second code", "--null", "unchanged");
    run("alter", "--as", kind, "--null", held).succeeded();
  }

  private static String adviceOf(Result refusal) {
    return refusal.failed(1, "as they are").err().replaceAll("(?s).* use (--[a-z-]+).*", "$1");
  }

  @Test
  void theOptionThatSettlesAFilesFramingLetsInNoSpelling() throws Exception {
    loadAndCheck(List.of("7"));
    List<String> odd = List.of(write("odd.csv", "id,n\n007,1\n8,1\nTotal,2\n"), "--column", "id");
    List<String> good = List.of(write("good.csv", "id,n\n7,1\n8,1\nTotal,2\n"), "--column", "id");
    String advice = adviceOf(run("load", odd));

    run("load", odd, advice).failed(1, "007", "two codes");
    run("encode", odd, advice, "--missing", "null", "--out", "out").failed(1, "007", "two codes");
    assertThat(committedLoads()).hasSize(1);
    run("load", good, advice).succeeded();
    run("load", odd, "--exact").succeeded();
  }

  @Test
  void theOptionThatSettlesAFilesFramingSplitsNoGroup() throws Exception {
    String odd = write("odd.csv", "g,id_code\nmail,1\nMail,2\nTotal,3\n");
    List<String> options = List.of(odd, "--column", "id_code", "--by", "g", "--out", "out");
    String advice = adviceOf(cli.run("bitmap", options));

    cli.run("bitmap", options, advice).failed(1, "Mail", "--as");
    cli.run("bitmap", options, advice, "--as", "text").succeeded();
  }
}
