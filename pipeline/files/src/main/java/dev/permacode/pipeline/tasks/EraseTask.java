package dev.permacode.pipeline.tasks;

import dev.permacode.client.BulkEncoder;
import dev.permacode.client.Erasure;
import dev.permacode.client.Snapshot;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.strings.Codes;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.Encoding;
import dev.permacode.pipeline.columns.Pass;
import dev.permacode.pipeline.input.Inputs;
import dev.permacode.pipeline.manifest.Part;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Erases the values of a column from their dictionary. */
public record EraseTask(Coding coding, Until until) implements Task<EraseTask.Result> {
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
      long version, long rows, long found, long notFound, List<Address> unreached) {}

  @Override
  public Result run(Means means) throws IOException, InterruptedException {
    Inputs inputs = Inputs.ofValues(coding.selection(), Part.WHOLE);
    Snapshot snapshot = coding.target().dictionary().get().latest().reading(coding.reading());
    List<Column> values = coding.open(inputs, _ -> snapshot.rule().kind()).getFirst();
    try (BulkEncoder encoder = snapshot.bulkEncoder()) {
      Encoding encoding = new Encoding(values, encoder::newStream, null);
      new Pass(List.of(encoding), means.progress()).read();
      encoder.finish();
      Codes codes = distinctCodes(encoding);
      long notFound = encoding.misses() + encoding.invalid();
      if (until == Until.COUNTED) {
        return new Result(snapshot.version(), encoding.rows(), codes.count(), notFound, List.of());
      }
      means.progress().show("Erasing");
      Erasure erasure = snapshot.erase(codes);
      List<Address> unreached = until == Until.GONE ? erasure.awaitGone() : erasure.awaitHidden();
      return new Result(erasure.version(), encoding.rows(), erasure.count(), notFound, unreached);
    }
  }

  private static Codes distinctCodes(Encoding encoding) {
    Set<Long> all = new HashSet<>();
    encoding.forEachCodes(
        codes -> {
          Arrays.stream(codes.array()).filter(code -> code != Codes.NONE).forEach(all::add);
          CatalogRequest.Erase.checkCount(all.size());
        });
    return new Codes(all.stream().mapToLong(code -> code).toArray());
  }
}
