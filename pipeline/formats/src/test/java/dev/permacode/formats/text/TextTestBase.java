package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Cursor;
import dev.permacode.formats.Destination;
import dev.permacode.formats.Input;
import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.Options;
import dev.permacode.formats.Source;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.io.TempDir;

/** Files and values are strings here, with one character for each byte. */
abstract class TextTestBase {
  static final String BOM = ByteOrderMark.TEXT;

  @TempDir Path folder;

  /** What files are opened with, in the command line's words. */
  String options = "";

  Path file(String ending) {
    return folder.resolve("in" + ending);
  }

  Input open(String ending, String content, String column) throws IOException {
    return open(ending, content, column, 1 << 20);
  }

  Input open(String ending, String content, String column, int sectionBytes) throws IOException {
    try (OutputStream out = create(file(ending))) {
      out.write(content.getBytes(ISO_8859_1));
    }
    return TextFormat.byEnding(sectionBytes)
        .get(ending)
        .open(new Source(file(ending)), column, Options.of(options));
  }

  static OutputStream create(Path file) throws IOException {
    OutputStream out = Files.newOutputStream(file);
    if (file.toString().endsWith(".gz")) {
      return new GZIPOutputStream(out);
    }
    return file.toString().endsWith(".zst") ? new ZstdOutputStream(out).setChecksum(true) : out;
  }

  static String contentOf(String ending, ByteArrayOutputStream written) throws IOException {
    InputStream in = new ByteArrayInputStream(written.toByteArray());
    if (ending.endsWith(".gz")) {
      in = new GZIPInputStream(in);
    } else if (ending.endsWith(".zst")) {
      in = new ZstdInputStream(in);
    }
    return new String(in.readAllBytes(), ISO_8859_1);
  }

  static String utf8(String text) {
    return new String(text.getBytes(UTF_8), ISO_8859_1);
  }

  static List<String> list(String... values) {
    return Arrays.asList(values);
  }

  static List<String> values(Input input) {
    List<String> values = new ArrayList<>();
    for (int section = 0; section < input.sections(); section++) {
      values.addAll(values(input, section));
    }
    return values;
  }

  static List<String> values(Input input, int section) {
    List<String> values = new ArrayList<>();
    try (Cursor<Strings> cursor = Cursor.overValues(input.readValues(section))) {
      while (cursor.advance()) {
        Strings batch = cursor.batch();
        int row = cursor.row();
        values.add(
            batch.isNull(row)
                ? null
                : new String(batch.bytes(), batch.start(row), batch.length(row), ISO_8859_1));
      }
    }
    return values;
  }

  static Strings strings(List<String> values) {
    Strings strings = new Strings();
    for (String value : values) {
      if (value == null) {
        strings.addNull();
      } else {
        strings.add(value.getBytes(ISO_8859_1), 0, value.length());
      }
    }
    return strings;
  }

  static <T> Batches<T> batches(List<T> batches) {
    Iterator<T> rest = batches.iterator();
    return () -> rest.hasNext() ? rest.next() : null;
  }

  /** Writes the output with each value's code, in batches of three rows. */
  static String encode(String ending, Input input, Layout layout, ToLongFunction<String> codeOf)
      throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    input
        .rewrite(NewColumn.CODE, layout)
        .writeCodes(
            new Destination(out),
            (_, section) -> {
              long[] codes =
                  values(input, section).stream()
                      .mapToLong(value -> value == null ? Codes.NONE : codeOf.applyAsLong(value))
                      .toArray();
              List<Codes> batches = new ArrayList<>();
              for (int i = 0; i < codes.length; i += 3) {
                batches.add(new Codes(Arrays.copyOfRange(codes, i, Math.min(i + 3, codes.length))));
              }
              return batches(batches);
            });
    return contentOf(ending, out);
  }

  /** Writes the output with each code's value, reading the codes as it goes. */
  static String decode(String ending, Input input, Layout layout, LongFunction<String> valueOf)
      throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    input
        .rewrite(NewColumn.VALUE, layout)
        .writeValues(
            new Destination(out),
            (_, section) -> {
              List<String> values = new ArrayList<>();
              try (Cursor<Codes> codes = Cursor.overCodes(input.readCodes(section))) {
                while (codes.advance()) {
                  long code = codes.batch().array()[codes.row()];
                  values.add(code == Codes.NONE ? null : valueOf.apply(code));
                }
              }
              return batches(List.of(new Strings(), strings(values)));
            });
    return contentOf(ending, out);
  }
}
