package dev.permacode.bench.data;

import java.util.Locale;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/**
 * The input of one load, as a function from row number to id number, cut into files.
 *
 * @param fileStarts each file's first row, and then the number of rows
 * @param idLimit every id is below this
 */
public record Rows(long[] fileStarts, long idLimit, LongUnaryOperator idOfRow) {
  /** Files of equal size. */
  public static Rows even(long rows, int files, long idLimit, LongUnaryOperator idOfRow) {
    long[] starts = new long[files + 1];
    for (int file = 1; file <= files; file++) {
      starts[file] = rows * file / files;
    }
    return new Rows(starts, idLimit, idOfRow);
  }

  /** The same rows in files of falling size: of 32, the first is 64 times as large as the last. */
  Rows uneven() {
    double[] sums = new double[files() + 1];
    for (int file = 1; file <= files(); file++) {
      sums[file] = sums[file - 1] + StrictMath.pow(file, -1.2);
    }
    long[] starts = new long[files() + 1];
    for (int file = 1; file <= files(); file++) {
      starts[file] = Math.round(sums[file] / sums[files()] * (double) count());
    }
    return new Rows(starts, idLimit, idOfRow);
  }

  /** The same rows, with so many of the files as one. */
  public Rows joiningFirst(int files) {
    return new Rows(
        LongStream.concat(
                LongStream.of(0), LongStream.of(fileStarts).skip(Math.min(files, files())))
            .toArray(),
        idLimit,
        idOfRow);
  }

  public int files() {
    return fileStarts.length - 1;
  }

  public long count() {
    return fileStarts[files()];
  }

  public long count(int file) {
    return fileStarts[file + 1] - fileStarts[file];
  }

  public long id(int file, long rowInFile) {
    return idOfRow.applyAsLong(fileStarts[file] + rowInFile);
  }

  /** The file that holds a row. The first guess is right, or nearly, if the files are even. */
  public int fileOf(long row) {
    int file = (int) ((double) row / (double) count() * files());
    while (fileStarts[file] > row) {
      file--;
    }
    while (fileStarts[file + 1] <= row) {
      file++;
    }
    return file;
  }

  public static String fileName(int file, Format format) {
    return String.format(Locale.ROOT, "part-%05d.%s", file, format);
  }
}
