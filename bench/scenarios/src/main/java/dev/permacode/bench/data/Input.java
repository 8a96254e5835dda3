package dev.permacode.bench.data;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongUnaryOperator;

/** Rows as files in a folder. */
public record Input(Rows rows, Format format, Path folder) {
  public static final String COLUMN = "user_id";
  public static final String CODE_COLUMN = COLUMN + "_code";

  public Path file(int file) {
    return folder.resolve(Rows.fileName(file, format));
  }

  /** The same file names in another folder, such as a command's output. */
  public Input in(Path otherFolder) {
    return new Input(rows, format, otherFolder);
  }

  /** Writes the rows' codes in place of their strings. */
  public void writeCodes(LongUnaryOperator codeOfId) throws IOException {
    Files.createDirectories(folder);
    Share.ALL.forEachFile(
        rows,
        file ->
            new ColumnWriter(file(file), format, CODE_COLUMN, rows.count(file))
                .codes(row -> codeOfId.applyAsLong(rows.id(file, row))));
  }

  public void write(Traffic traffic, Share share) throws IOException {
    write(traffic, share, Table.IDS_ALONE);
  }

  public void write(Traffic traffic, Share share, Table table) throws IOException {
    Files.createDirectories(folder);
    share.forEachFile(
        rows,
        file -> {
          Speller speller = traffic.speller();
          new ColumnWriter(file(file), format, COLUMN, rows.count(file))
              .strings(
                  table, (long) file << Integer.SIZE, row -> speller.spell(rows.id(file, row)));
        });
  }
}
