package dev.permacode.flink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.file.src.reader.SimpleStreamFormat;
import org.apache.flink.core.fs.FSDataInputStream;
import org.jspecify.annotations.Nullable;

/** Flink's own format replaces bytes that are not UTF-8, which makes different ids equal. */
final class Utf8Lines extends SimpleStreamFormat<String> {
  private static final long serialVersionUID = 1L;
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  @Override
  public Reader<String> createReader(Configuration settings, FSDataInputStream file) {
    BufferedReader lines = new BufferedReader(new InputStreamReader(file, UTF_8.newDecoder()));
    return new Reader<>() {
      private boolean isFirst = true;

      @Override
      public @Nullable String read() throws IOException {
        try {
          String line = nextLine(lines);
          if (isFirst && line != null && line.startsWith(BYTE_ORDER_MARK)) {
            line = line.substring(1);
          }
          isFirst = false;
          if (line != null && (line.startsWith(BYTE_ORDER_MARK) || line.contains("\r"))) {
            throw new IOException(
                "A line has a byte order mark or a lone carriage return, which may or may not be"
                    + " part of the id. Give joined files singly, with LF or CRLF line breaks.");
          }
          return line;
        } catch (CharacterCodingException e) {
          throw new IOException("A file of ids is not in UTF-8. Convert it.", e);
        }
      }

      @Override
      public void close() throws IOException {
        lines.close();
      }
    };
  }

  /** {@code readLine} would also end one at a lone carriage return. */
  private static @Nullable String nextLine(BufferedReader text) throws IOException {
    StringBuilder line = new StringBuilder();
    int next;
    while ((next = text.read()) >= 0 && next != '\n') {
      line.append((char) next);
    }
    if (line.isEmpty()) {
      return next < 0 ? null : "";
    }
    int last = line.length() - 1;
    return line.charAt(last) == '\r' ? line.substring(0, last) : line.toString();
  }

  @Override
  public TypeInformation<String> getProducedType() {
    return Types.STRING;
  }
}
