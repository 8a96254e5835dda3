package dev.permacode.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.data.ColumnWriter;
import dev.permacode.bench.data.Format;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.data.Rows;
import dev.permacode.bench.data.Traffic;
import dev.permacode.bench.data.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Plants each kind of error in the second of two versions. The first gave ids 0-2 codes 3, 1, 2.
 */
@ParameterizedClass
@EnumSource(names = {"PARQUET", "TXT", "CSV_GZ", "JSONL_ZST"})
class CheckerTest {
  private static final long[] HOUR = {3, 0, 4, 3, 2};

  private final Format format;
  @TempDir Path folder;
  private Ledger ledger;

  CheckerTest(Format format) {
    this.format = format;
  }

  @BeforeEach
  void loadFirstVersion() throws IOException {
    ledger = new Ledger(folder.resolve("ledger"), 0);
    check(write(new long[] {0, 1, 2}, 3, 1, 2), 3);
  }

  @AfterEach
  void closeLedger() throws IOException {
    ledger.close();
  }

  @Test
  void passesRightCodesAndRemembersThem() throws IOException {
    check(write(HOUR, 5, 3, 4, 5, 2), 5);
    ledger.close();
    ledger = new Ledger(folder.resolve("ledger"), 5);
    assertThat(ledger.code(0)).isEqualTo(3);
    assertThat(ledger.code(3)).isEqualTo(5);
  }

  @Test
  void catchesAChangedCode() {
    caught(() -> check(write(HOUR, 5, 1, 4, 5, 2), 5), "row 2: Id 0 got code 1, but has 3");
  }

  @Test
  void catchesTwoCodesForANewId() {
    caught(() -> check(write(HOUR, 5, 3, 4, 4, 2), 5), "Id 3 got code 4, but has 5");
  }

  @Test
  void catchesOneCodeForTwoIds() {
    caught(() -> check(write(HOUR, 4, 3, 4, 4, 2), 5), "Code 4 went to two ids");
  }

  @Test
  void catchesAnOldCodeForANewId() {
    caught(() -> check(write(HOUR, 5, 3, 1, 5, 2), 5), "outside 4..5");
  }

  @Test
  void catchesACodeBeyondTheVersion() {
    caught(() -> check(write(HOUR, 6, 3, 4, 6, 2), 5), "outside 4..5");
  }

  @Test
  void catchesAGap() {
    caught(() -> check(write(new long[] {4, 0}, 5, 3), 5), "claims 2 new codes, but has 1");
  }

  @Test
  void catchesAMissingRow() {
    caught(() -> check(write(HOUR, 5, 3, 4, 5), 5), "ends after 4 rows");
  }

  @Test
  void catchesAnExtraRow() {
    caught(() -> check(write(HOUR, 5, 3, 4, 5, 2, 2), 5), "more rows than its input");
  }

  @Test
  void catchesAMissingOrExtraFile() throws IOException {
    Input output = write(HOUR, 5, 3, 4, 5, 2);
    Files.copy(output.file(0), output.file(1));
    caught(() -> check(output, 5), "more files than the input");
    Files.delete(output.file(0));
    caught(() -> check(output, 5), "is missing");
  }

  @Test
  void catchesAWrongDecodedString() throws IOException {
    Traffic traffic = new Traffic(Workload.MIXED, 1, 1, 1);
    Input output = write(HOUR);
    ColumnWriter values = new ColumnWriter(output.file(0), format, "user_id_code_value", 5);
    values.strings(row -> traffic.speller().spell(HOUR[(int) row]));
    Outputs.values(output, traffic);
    values.strings(row -> traffic.speller().spell(row == 4 ? 1 : HOUR[(int) row]));
    caught(() -> Outputs.values(output, traffic), "row 5: The code of id 2 gave another string");
  }

  private static void caught(ThrowingCallable check, String message) {
    assertThatThrownBy(check).isInstanceOf(BenchException.class).hasMessageContaining(message);
  }

  private Input write(long[] ids, long... codes) throws IOException {
    Rows rows = Rows.even(ids.length, 1, 5, row -> ids[(int) row]);
    Input output = new Input(rows, format, Files.createTempDirectory(folder, "out"));
    new ColumnWriter(output.file(0), format, Input.CODE_COLUMN, codes.length)
        .codes(row -> codes[(int) row]);
    return output;
  }

  private void check(Input output, long size) throws IOException {
    Ledger.Version version = ledger.nextVersion(output.rows().idLimit(), size);
    Outputs.codesInOrder(output, version::record);
    version.finish();
  }
}
