package dev.permacode.bench.data;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A file format, named by its extension. */
public enum Format {
  PARQUET,
  TXT,
  TXT_GZ,
  TXT_ZST,
  CSV,
  CSV_GZ,
  CSV_ZST,
  TSV,
  TSV_GZ,
  TSV_ZST,
  JSONL,
  JSONL_GZ,
  JSONL_ZST;

  private static final int BUFFER_BYTES = 1 << 16;

  public boolean hasHeader() {
    return name().startsWith("CSV") || name().startsWith("TSV");
  }

  public boolean isJson() {
    return name().startsWith("JSONL");
  }

  public InputStream openText(Path file) throws IOException {
    InputStream in = Files.newInputStream(file);
    if (name().endsWith("_GZ")) {
      return new GZIPInputStream(in, BUFFER_BYTES);
    }
    return name().endsWith("_ZST") ? new ZstdInputStream(in) : in;
  }

  OutputStream createText(Path file) throws IOException {
    OutputStream out = Files.newOutputStream(file);
    if (name().endsWith("_GZ")) {
      out = new GZIPOutputStream(out, BUFFER_BYTES);
    } else if (name().endsWith("_ZST")) {
      out = new ZstdOutputStream(out);
    }
    return new BufferedOutputStream(out, BUFFER_BYTES);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '.');
  }
}
