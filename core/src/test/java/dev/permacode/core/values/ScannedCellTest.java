package dev.permacode.core.values;

import static dev.permacode.core.values.ByteClasses.AT;
import static dev.permacode.core.values.ByteClasses.COMMA;
import static dev.permacode.core.values.ByteClasses.LOWER;
import static dev.permacode.core.values.ByteClasses.SEPARATOR;
import static dev.permacode.core.values.ByteClasses.UPPER;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScannedCellTest {
  @Test
  void anyByteAnywhereInAUrlKeepsTheClassesThatTell() {
    ScannedCell cell = new ScannedCell();
    for (int length = 30; length < 60; length++) {
      for (int place = 0; place < length; place++) {
        for (int odd = 0; odd < 256; odd++) {
          cell.bytes = Cells.bytes("http://x.y/" + "z".repeat(length - 12) + "Z");
          cell.bytes[place] = (byte) odd;
          int all = cell.classOf(0, length);
          int telling = cell.tellingClassesOf(0, length);
          int mayLack = ByteClasses.has(all, AT) ? 0 : LOWER | UPPER | SEPARATOR | COMMA;
          assertThat(telling | (all & mayLack)).isEqualTo(all);
        }
      }
    }
  }
}
