package dev.permacode.pipeline.dataset;

import dev.permacode.client.Mark;
import dev.permacode.formats.Destination;
import dev.permacode.formats.SpareCores;
import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One try at writing an output file. Any process may make it, as it changes nothing yet.
 *
 * @param file what it is to become
 * @param place where it is until then
 * @param ofWholeInput whether all of its input counts for the fingerprint, or only the column
 * @param among null unless it is flushed together with others
 * @param table the Iceberg table that it is for, if any
 */
public record Draft(
    Location file,
    Location place,
    Audience audience,
    boolean durable,
    boolean ofWholeInput,
    Location.@Nullable ManyDrafts among,
    @Nullable String table) {
  /**
   * Starts the name of a table's draft. It is not hidden, so that the table's upkeep removes it
   * after a kill.
   */
  public static final String OF_A_TABLE = "pc-draft-";

  /** What a manifest needs of a finished draft. */
  public record Written(
      String name, long bytes, String checksum, long rows, long inputFingerprint) {}

  /** The input's fingerprint is taken last, when that reads next to nothing. */
  public Written write(
      int index,
      Output.Contents contents,
      Supplier<List<String>> marks,
      SpareCores cores,
      LongSupplier inputFingerprint)
      throws IOException {
    Tally tally = new Tally();
    Location.Contents bytes =
        out -> tally.rows = contents.write(index, new Destination(tally.over(out), cores, marks));
    if (among == null) {
      file.draft(place, audience, durable, bytes);
    } else {
      among.write(place, audience, bytes);
    }
    return new Written(
        place.name(),
        tally.bytes,
        FileRecord.checksumText(tally.checksum),
        tally.rows,
        inputFingerprint.getAsLong());
  }

  /** As files hold them. */
  public static List<String> marksOf(@Nullable Mark first, List<NamedMark> also) {
    return NamedMark.marksOf(first, also).map(each -> each.abridged().toString()).toList();
  }
}
