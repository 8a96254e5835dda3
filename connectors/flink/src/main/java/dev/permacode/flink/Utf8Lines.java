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
      @Override
      public @Nullable String read() throws IOException {
        try {
          String line = lines.readLine();
          return line != null && line.startsWith(BYTE_ORDER_MARK) ? line.substring(1) : line;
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

  @Override
  public TypeInformation<String> getProducedType() {
    return Types.STRING;
  }
}
