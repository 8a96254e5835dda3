package dev.permacode.core.values;

import dev.permacode.core.values.Spelling.Style;
import java.util.Arrays;

/** Classes of bytes, as bits. A value's class is the union of its bytes'. */
final class ByteClasses {

  static final int DIGIT = 1;
  private static final int LOWER_HEX = 1 << 1;
  private static final int UPPER_HEX = 1 << 2;
  static final int LOWER_REST = 1 << 3;
  static final int UPPER_REST = 1 << 4;
  static final int HYPHEN = 1 << 5;
  private static final int JOINER = 1 << 6;
  static final int POINT_OR_PLUS = 1 << 7;
  static final int AT = 1 << 8;
  static final int NOT_ASCII = 1 << 9;
  static final int CONTROL = 1 << 10;
  static final int OTHER = 1 << 11;
  static final int COMMA = 1 << 12;
  static final int HEX = DIGIT | LOWER_HEX | UPPER_HEX;
  static final int LOWER = LOWER_HEX | LOWER_REST;
  static final int UPPER = UPPER_HEX | UPPER_REST;
  static final int SEPARATOR = HYPHEN | JOINER;
  static final short[] CLASSES = classesOfBytes();

  private ByteClasses() {}

  static Style caseOf(int classes) {
    return !has(classes, UPPER) ? Style.LOWER : has(classes, LOWER) ? Style.MIXED : Style.UPPER;
  }

  static boolean has(int classes, int any) {
    return (classes & any) != 0;
  }

  static boolean within(int classes, int allowed) {
    return (classes & ~allowed) == 0;
  }

  private static short[] classesOfBytes() {
    short[] classes = new short[256];
    Arrays.fill(classes, 0, ' ', (short) CONTROL);
    Arrays.fill(classes, ' ', 128, (short) OTHER);
    Arrays.fill(classes, 128, 256, (short) NOT_ASCII);
    Arrays.fill(classes, '0', '9' + 1, (short) DIGIT);
    Arrays.fill(classes, 'a', 'g', (short) LOWER_HEX);
    Arrays.fill(classes, 'A', 'G', (short) UPPER_HEX);
    Arrays.fill(classes, 'g', 'z' + 1, (short) LOWER_REST);
    Arrays.fill(classes, 'G', 'Z' + 1, (short) UPPER_REST);
    classes['\t'] = classes['\n'] = classes['\r'] = OTHER;
    classes['.'] = classes['+'] = POINT_OR_PLUS;
    classes[','] = COMMA;
    classes['_'] = classes[':'] = JOINER;
    classes['-'] = HYPHEN;
    classes['@'] = AT;
    return classes;
  }
}
