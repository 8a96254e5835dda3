package dev.permacode.records;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.wire.FormatLevel;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Holds the declarations of messages and stored records to their rules. */
class SchemaTest {
  private static final Schema MESSAGES = Schema.of(List.of(Envelope.class, Reply.class));

  /** Every record that goes into a frame. */
  private static final Schema STORED =
      Schema.of(
          List.of(
              NodeIdentity.class,
              WitnessRecord.class,
              CheckTimes.class,
              PackDirectory.class,
              LogPage.class,
              Command.class,
              CatalogSnapshot.class,
              VersionRecord.class));

  @Test
  void noTypeIsBothAMessageAndAStoredRecord() {
    assertThat(STORED.types).doesNotContainAnyElementsOf(MESSAGES.types);
    assertThat(STORED.types).map(Class::getPackageName).containsOnly(Frame.class.getPackageName());
  }

  /** A voter that skipped part of a command would part ways with one that didn't. */
  @Test
  void nothingStoredIsSkippable() {
    assertThat(STORED.parts).filteredOn(Schema.Part::skippable).isEmpty();
  }

  @Test
  void nothingIsAboveTheNewestLevel() {
    for (Schema schema : List.of(MESSAGES, STORED)) {
      assertThat(schema.parts).filteredOn(part -> part.since() > FormatLevel.newest()).isEmpty();
    }
  }

  @Test
  void everyPartOfFormatOneStillHasItsTagAndType() {
    Format1.PREDECESSORS.forEach(
        (current, frozen) ->
            assertThat(shapes(new Schema().add("", current)))
                .as(current.getSimpleName())
                .containsAll(shapes(new Schema().add("", frozen))));
  }

  private static List<String> shapes(Schema schema) {
    return schema.parts.stream().map(part -> part.path() + " " + part.shape()).toList();
  }
}
