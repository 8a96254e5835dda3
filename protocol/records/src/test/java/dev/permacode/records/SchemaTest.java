package dev.permacode.records;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.wire.Tag;
import dev.permacode.records.legacy.Format1;
import dev.permacode.testkit.Schema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds the declarations of messages and stored records to their rules. */
class SchemaTest {
  private static final Schema MESSAGES = Schema.of(Envelope.class, Reply.class);

  /** Every record that goes into a frame. */
  private static final Schema STORED =
      Schema.of(
          NodeIdentity.class,
          SeenVersionsRecord.class,
          MilestoneRecord.class,
          WitnessEntry.class,
          WitnessRecord.class,
          WitnessRecord.Owner.class,
          ErasureList.class,
          BackupManifest.class,
          BackupManifest.Page.class,
          BackupManifest.PartsPage.class,
          CheckTimes.class,
          PackDirectory.class,
          IndexDirectory.class,
          LogPage.class,
          Command.class,
          CatalogSnapshot.class,
          VersionRecord.class);

  @Test
  void messagesChangeOnlyInWaysThatEarlierReleasesCanLiveWith() throws IOException {
    MESSAGES.assertCompatibleWith(Path.of("../messages/messages.schema"));
  }

  @Test
  void soDoStoredRecords() throws IOException {
    STORED.assertCompatibleWith(Path.of("records.schema"));
  }

  @Test
  void theCheckTellsASafeChangeFromABreak() {
    record Sample(
        @Tag(1) long kept,
        @Tag(2) int retyped,
        @Tag(3) int moved,
        @Tag(4) int added,
        @Tag(value = 5, since = 5) StoredAddress heldBack,
        @Tag(Tag.SKIPPABLE) int hint) {}
    List<String> released =
        List.of(
            "format level 4",
            "SchemaTest.Sample 1 kept long",
            "SchemaTest.Sample 2 retyped long",
            "SchemaTest.Sample 9 moved int");
    assertThat(Schema.of(Sample.class).breaks(released))
        .map(line -> line.replaceAll("[:,].*Sample", ""))
        .containsExactly(
            "gone 2 retyped long",
            "gone 9 moved int",
            "new 2 retyped int",
            "new 3 moved int",
            "new 4 added int");
  }

  @Test
  void noTypeIsBothAMessageAndAStoredRecord() {
    assertThat(STORED.types()).doesNotContainAnyElementsOf(MESSAGES.types());
    assertThat(STORED.types())
        .map(Class::getPackageName)
        .containsOnly(Frame.class.getPackageName());
  }

  @Test
  void noStoredRecordIsLeftOutOfTheseChecks() throws IOException {
    List<String> checked =
        STORED.types().stream().map(type -> type.getSimpleName() + ".java").toList();
    try (Stream<Path> files = Files.list(Path.of("src/main/java/dev/permacode/records"))) {
      assertThat(files.map(file -> file.getFileName().toString()))
          .filteredOn(name -> !name.matches("legacy|(Frame|package-info).java"))
          .isSubsetOf(checked);
    }
  }

  /**
   * A voter that skipped part of a command would part ways with one that didn't. The witness is no
   * part of the catalog.
   */
  @Test
  void nothingStoredIsSkippableButANodesOwnNotesAndTheWitness() {
    assertThat(STORED.parts())
        .filteredOn(Schema.Part::skippable)
        .allMatch(part -> part.line().matches("(LogPage.Head|MilestoneRecord|WitnessEntry)[ .].*"));
  }

  @Test
  void everyPartOfFormatOneStillHasItsTagAndType() {
    Format1.PREDECESSORS.forEach(
        (current, frozen) ->
            assertThat(shapes(current)).as(current.getSimpleName()).containsAll(shapes(frozen)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "format-2.schema",
        "format-3.schema",
        "format-4.schema",
        "format-5.schema",
        "format-6.schema"
      })
  void soHasEveryPartOfTheLaterFormats(String listing) throws IOException {
    assertThat(STORED.breaks(Files.readAllLines(Path.of("src/test/resources", listing)))).isEmpty();
  }

  private static List<String> shapes(Class<?> root) {
    return Schema.of(root).parts().stream().map(part -> part.path() + " " + part.shape()).toList();
  }
}
