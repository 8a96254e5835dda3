package dev.permacode.bench.check;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.Parallel;
import dev.permacode.bench.data.Format;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.data.Rows;
import dev.permacode.bench.data.Share;
import dev.permacode.bench.data.Speller;
import dev.permacode.bench.data.Traffic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Pairs every row of a command's output with its id, and fails on a missing or extra row. */
public final class Outputs {
  private Outputs() {}

  /** Judges the code that an id got. Called from many threads. */
  public interface CodeCheck {
    void accept(long id, long code);
  }

  interface CellCheck {
    void accept(int file, long row, ColumnReader cell);
  }

  /** One file of codes for each input file, in row order. */
  public static void codesInOrder(Input output, CodeCheck check) throws IOException {
    codesInOrder(output, Input.CODE_COLUMN, check);
  }

  public static void codesInOrder(Input output, String column, CodeCheck check) throws IOException {
    inOrder(
        output,
        Share.ALL,
        column,
        (file, row, cell) -> check.accept(output.rows().id(file, row), cell.number()));
  }

  /** The output of decoding the codes of these rows. */
  public static void values(Input output, Traffic traffic) throws IOException {
    inOrder(output, Share.ALL, Input.CODE_COLUMN + "_value", valueCheck(output.rows(), traffic));
  }

  /** Like {@link #codesInAnyOrder}. */
  public static void valuesInAnyOrder(Rows rows, Path folder, Traffic traffic) throws IOException {
    inAnyOrder(rows, folder, "value", valueCheck(rows, traffic));
  }

  private static CellCheck valueCheck(Rows rows, Traffic traffic) {
    ThreadLocal<Speller> spellers = ThreadLocal.withInitial(traffic::speller);
    return (file, row, cell) -> {
      long id = rows.id(file, row);
      if (!Arrays.equals(cell.string(), spellers.get().spell(id))) {
        throw new BenchException("The code of id " + id + " gave another string.");
      }
    };
  }

  /** A Parquet export must hold every id's string with its code, and nothing else. */
  public static void export(Path folder, Ledger ledger, Traffic traffic) throws IOException {
    long[] idOfCode = new long[Math.toIntExact(ledger.size() + 1)];
    LongStream.range(0, ledger.size())
        .parallel()
        .forEach(id -> idOfCode[(int) ledger.code(id)] = id);
    List<Path> files = dataFiles(folder);
    AtomicBits seen = new AtomicBits(ledger.size());
    Parallel.onAllCores(
        files.size(),
        index -> {
          Path path = files.get(index);
          Speller speller = traffic.speller();
          try (ColumnReader values = ColumnReader.open(path, Format.PARQUET, "value");
              ColumnReader codes = ColumnReader.open(path, Format.PARQUET, "code")) {
            while (values.next() && codes.next()) {
              long code = codes.number();
              if (code < 1
                  || code > ledger.size()
                  || !seen.add(code - 1)
                  || !Arrays.equals(values.string(), speller.spell(idOfCode[(int) code]))) {
                throw new BenchException(
                    path + " has a wrong or second row for code " + code + ".");
              }
            }
          }
        });
    requireAll(folder, seen, ledger.size());
  }

  private static void requireAll(Path folder, AtomicBits seen, long rows) {
    if (seen.count() != rows) {
      throw new BenchException(folder + " has " + seen.count() + " of " + rows + " rows.");
    }
  }

  /** Parquet files of (file, row, code) in any order, as DuckDB writes them. */
  public static void codesInAnyOrder(Rows rows, Path folder, CodeCheck check) throws IOException {
    codesInAnyOrder(rows, folder, "code", check);
  }

  public static void codesInAnyOrder(Rows rows, Path folder, String column, CodeCheck check)
      throws IOException {
    inAnyOrder(
        rows, folder, column, (file, row, cell) -> check.accept(rows.id(file, row), cell.number()));
  }

  private static void inAnyOrder(Rows rows, Path folder, String column, CellCheck check)
      throws IOException {
    List<Path> files = dataFiles(folder);
    AtomicBits seen = new AtomicBits(rows.count());
    Parallel.onAllCores(
        files.size(),
        index -> {
          Path path = files.get(index);
          try (ColumnReader places = ColumnReader.open(path, Format.PARQUET, "place");
              ColumnReader cells = ColumnReader.open(path, Format.PARQUET, column)) {
            while (places.next() && cells.next()) {
              int file = (int) (places.number() >>> 32);
              long row = places.number() & 0xffff_ffffL;
              if (row >= rows.count(file) || !seen.add(rows.fileStarts()[file] + row)) {
                throw new BenchException(path + " has a row too many.");
              }
              check.accept(file, row, cells);
            }
          }
        });
    requireAll(folder, seen, rows.count());
  }

  static void inOrder(Input output, Share share, String column, CellCheck check)
      throws IOException {
    Rows rows = output.rows();
    if (dataFiles(output.folder()).size() > rows.files()) {
      throw new BenchException(output.folder() + " has more files than the input.");
    }
    share.forEachFile(
        rows,
        file -> {
          Path path = output.file(file);
          try (ColumnReader cells = ColumnReader.open(path, output.format(), column)) {
            for (long row = 0; row < rows.count(file); row++) {
              if (!cells.next()) {
                throw new BenchException(path + " ends after " + row + " rows.");
              }
              try {
                check.accept(file, row, cells);
              } catch (BenchException e) {
                throw new BenchException(path + ", row " + (row + 1) + ": " + e.getMessage());
              }
            }
            if (cells.next()) {
              throw new BenchException(path + " has more rows than its input.");
            }
          }
        });
  }

  private static List<Path> dataFiles(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> !file.getFileName().toString().matches("[_.].*")).toList();
    }
  }
}
