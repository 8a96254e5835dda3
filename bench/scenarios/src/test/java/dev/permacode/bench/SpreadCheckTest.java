package dev.permacode.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.bench.data.ColumnWriter;
import dev.permacode.bench.data.Format;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.data.Rows;
import dev.permacode.bench.data.Traffic;
import dev.permacode.bench.data.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongBinaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three shares check a base of 3,000 ids and hours of 250 new ones, each with its own ledger. */
class SpreadCheckTest {
  private static final Traffic TRAFFIC = new Traffic(Workload.MIXED, 1, 0.00001, 32);

  @TempDir Path folder;
  private final StringWriter lines = new StringWriter();

  @BeforeEach
  void checkTheBaseAndAnHour() throws IOException {
    check(0, 0, (row, id) -> right(id));
    check(1, 0, (row, id) -> right(id));
  }

  @Test
  void passesRightCodesAlsoOfRivals() throws IOException {
    for (int rival = 0; rival < 3; rival++) {
      check(2, rival, (row, id) -> right(id));
    }
    assertThat(Tally.judge(lines.toString())).isEqualTo("every row is right in hours [0, 1, 2]");
  }

  @Test
  void catchesOneWrongRowWhereverItIs() throws IOException {
    for (long wrong = 0; wrong < 830; wrong += 83) {
      long wrongRow = wrong;
      lines.getBuffer().setLength(0);
      check(2, 0, (row, id) -> right(id) + (row == wrongRow ? 1 : 0));
      failsWith("Hour 2 has a wrong code");
    }
  }

  @Test
  void catchesAnOldIdThatChangedEverywhere() throws IOException {
    check(2, 0, (row, id) -> right(id == 0 ? 1 : id));
    failsWith("Hour 2 has a wrong code");
  }

  @Test
  void catchesTwoNewIdsWithOneCode() throws IOException {
    check(2, 0, (row, id) -> right(id == 3300 ? 3301 : id));
    failsWith("Hour 2 has a wrong code");
  }

  @Test
  void catchesRivalsThatDisagree() throws IOException {
    check(2, 0, (row, id) -> right(id));
    check(2, 1, (row, id) -> right(id == 3300 || id == 3301 ? id ^ 1 : id));
    failsWith("Hour 2 has a wrong code");
  }

  @Test
  void catchesAGapInTheBase() throws IOException {
    lines.getBuffer().setLength(0);
    check(0, 0, (row, id) -> id == 5 ? 3001 : id + 1);
    failsWith("Hour 0 has a wrong code");
  }

  @Test
  void catchesAMissingShare() {
    lines.getBuffer().setLength(lines.toString().lastIndexOf("hour"));
    failsWith("Hour 1 has 2 different lines, not 3");
  }

  private static long right(long id) {
    return (id ^ 1) + 1;
  }

  private void failsWith(String message) {
    assertThatThrownBy(() -> Tally.judge(lines.toString())).hasMessageContaining(message);
  }

  private void check(int hour, int rival, LongBinaryOperator codeOfRowAndId) throws IOException {
    Rows rows = TRAFFIC.numberedHour(3000, hour, rival).rows();
    Input output = new Input(rows, Format.TXT, Files.createTempDirectory(folder, "out"));
    for (int file = 0; file < rows.files(); file++) {
      long start = rows.fileStarts()[file];
      new ColumnWriter(output.file(file), Format.TXT, Input.CODE_COLUMN, rows.count(file))
          .codes(
              row ->
                  codeOfRowAndId.applyAsLong(start + row, rows.idOfRow().applyAsLong(start + row)));
    }
    for (int part = 0; part < 3; part++) {
      int status =
          Bench.commandLine()
              .setOut(new PrintWriter(lines, true))
              .execute(
                  "check",
                  "--workload=mixed",
                  "--scale=0.00001",
                  "--format=txt",
                  "--hour=" + hour,
                  "--rival=" + rival,
                  "--part=" + part + "/3",
                  "--codes=" + output.folder(),
                  "--ledger=" + folder.resolve("ledger-" + part));
      assertThat(status).isZero();
    }
  }
}
