package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.KnownIssue;
import dev.permacode.testkit.TestCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ids that still get a second code in a dictionary with no kind. */
final class UnnoticedSpellingsTest extends Workbench {
  private static final String PAGE = "respellings-that-may-be-two-ids";

  @BeforeEach
  void createDictionary(TestCluster cluster) throws Exception {
    create(cluster, new Model());
  }

  @ParameterizedTest
  @CsvSource({
    "Ann@x.com, aNN@x.com",
    "00112233-4455-4677-8899-aabbccddeeff, 33221100-5544-7746-8899-aabbccddeeff"
  })
  void aRespellingThatLooksLikeAnyOtherIdIsRefused(String held, String other) throws Exception {
    loadAndCheck(List.of(held));
    run("load", write("other.txt", List.of(other)));

    List<String> loads = committedLoads();
    KnownIssue.expectFailure(PAGE, () -> assertThat(loads).hasSize(1));
  }

  @Test
  void theOptionThatSettlesAFilesFramingLetsInNoSpelling() throws Exception {
    loadAndCheck(List.of("7"));
    String file = write("hour.csv", "id,n\n007,1\n8,1\n9,1\nTotal,3\n");
    run("load", file, "--column", "id").failed(1, "--exact");
    run("load", file, "--column", "id", "--exact");

    List<String> loads = committedLoads();
    KnownIssue.expectFailure(PAGE, () -> assertThat(loads).hasSize(1));
  }
}
