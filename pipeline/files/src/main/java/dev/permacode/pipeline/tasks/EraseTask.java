package dev.permacode.pipeline.tasks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.permacode.client.BulkEncoder;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Erasure;
import dev.permacode.client.Origin;
import dev.permacode.client.RowStream;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Prints;
import dev.permacode.core.values.Rule;
import dev.permacode.formats.Batches;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.dataset.Inputs;
import dev.permacode.pipeline.dataset.Part;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Erases the values of a column from their dictionary. Their bytes may stay for {@code
 * purgeWithin}.
 */
public record EraseTask(Coding coding, Until until, Duration purgeWithin)
    implements Task<EraseTask.Result> {
  /** How far it goes. */
  public enum Until {
    COUNTED,
    HIDDEN,
    GONE
  }

  /**
   * The receipt.
   *
   * @param found how many distinct values the dictionary has, erased before or not
   * @param notFound how many rows have a value that it lacks, or an invalid one
   */
  public record Result(
      long version,
      long rows,
      long found,
      long notFound,
      List<Address> unreached,
      Optional<Instant> purgeBy) {}

  @Override
  public Result run(Means means) throws IOException, InterruptedException {
    Inputs inputs = coding.source().values(Part.WHOLE);
    Dictionary dictionary = coding.target().dictionary().get();
    Snapshot latest = dictionary.latest();
    // After a restore the latest version may read by an older rule, which knows fewer spellings.
    Rule newest = dictionary.rule();
    // The dictionary may hold values that its rule has since made null or invalid.
    Snapshot snapshot = latest.under(newest.withNulls(List.of())).reading(coding.reading());
    Search search = new Search(snapshot, latest.under(Rule.DEFAULT));
    // The encoder is there to refuse a second spelling, which would pass for a stranger.
    try (BulkEncoder encoder = snapshot.bulkEncoder()) {
      for (Column column : coding.open(inputs, _ -> snapshot.rule().kind()).getFirst()) {
        search.read(column, encoder.newStream(new InFile(column)));
      }
      encoder.finish();
    }
    Codes codes = new Codes(search.found.stream().mapToLong(code -> code).toArray());
    if (until == Until.COUNTED) {
      return new Result(
          snapshot.version(),
          search.rows,
          codes.count(),
          search.notFound,
          List.of(),
          Optional.empty());
    }
    means.progress().show("Erasing");
    Erasure erasure = snapshot.erase(codes, search.absent, purgeWithin);
    List<Address> unreached = until == Until.GONE ? erasure.awaitGone() : erasure.awaitHidden();
    return new Result(
        erasure.version(),
        search.rows,
        erasure.count(),
        search.notFound,
        unreached,
        erasure.purgeBy());
  }

  private record InFile(Column column) implements Origin {
    @Override
    public String place(long row) {
      return column.source().name() + ", row " + (row + 1);
    }
  }

  /** Looks for each cell as the rule reads it, and as it is written. */
  private static final class Search {
    private static final Pattern THOUSANDS = Pattern.compile("\\D*[1-9]\\d{0,2}\\.000\\D*");

    final Set<Long> found = new HashSet<>();
    final Set<Prints> absent = new HashSet<>();
    long rows;
    long notFound;
    private final Snapshot asRead;
    private final Snapshot asWritten;

    Search(Snapshot asRead, Snapshot asWritten) {
      this.asRead = asRead;
      this.asWritten = asWritten;
    }

    void read(Column column, RowStream stream) {
      for (int section = 0; section < column.input().sections(); section++) {
        try (Batches<Strings> batches = column.input().readValues(section)) {
          for (Strings cells; (cells = batches.next()) != null; ) {
            find(cells);
            stream.add(cells);
          }
        }
      }
      stream.end();
    }

    private void find(Strings cells) {
      BitSet invalid = new BitSet();
      Strings values = asRead.values(cells, invalid::set);
      Strings exact = asWritten.values(cells, _ -> {});
      Codes read = asRead.find(cells);
      Codes written = asWritten.find(cells);
      for (int row = 0; row < cells.count(); row++) {
        if (read.has(row) && !written.has(row)) {
          refuseIfThousands(cells, row);
        }
        if (!values.isNull(row) || invalid.get(row)) {
          found.addAll(List.of(read.array()[row], written.array()[row]));
          if (!read.has(row) && !written.has(row)) {
            notFound++;
            asRead.printsIfLost(values, row).ifPresent(absent::add);
            asWritten.printsIfLost(exact, row).ifPresent(absent::add);
          }
        }
      }
      found.remove(Codes.NONE);
      CatalogRequest.Erase.checkCount(found.size());
      CatalogRequest.Erase.checkAbsentCount(absent.size());
      rows += cells.count();
    }

    /** A load is stopped by such a cell's invalid neighbours, which an erasure passes over. */
    private void refuseIfThousands(Strings cells, int row) {
      String cell = new String(cells.bytes(), cells.start(row), cells.length(row), ISO_8859_1);
      if (THOUSANDS.matcher(cell).matches()) {
        throw PermacodeException.invalid(
            "Row %d has a point before three zeros, as in 12.000, which may be 12 or 12000. Write the ids in plain digits."
                .formatted(rows + row + 1));
      }
    }
  }
}
