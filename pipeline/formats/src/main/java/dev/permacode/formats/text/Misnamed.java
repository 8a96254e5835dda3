package dev.permacode.formats.text;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Source;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/** How files start that would otherwise put nonsense in a dictionary, for good. */
enum Misnamed {
  GZIP("\\x1f\\x8b\\x08", compressed("gzip", ".gz")),
  // pzstd starts with a frame that is to be skipped.
  ZSTD("\\x28\\xb5\\x2f\\xfd|[\\x50-\\x5f]\\x2a\\x4d\\x18", compressed("Zstandard", ".zst")),
  BZIP2("BZh[1-9]1AY&SY", compressed("bzip2", ".bz2")),
  XZ("\\xfd7zXZ\\x00", compressed("xz", ".xz")),
  LZ4("\\x04\\x22\\x4d\\x18", compressed("LZ4", ".lz4")),
  SNAPPY("\\xff\\x06\\x00\\x00sNaPpY", compressed("Snappy", ".snappy")),
  TAR(".{257}ustar(\\x0000|  \\x00)", "it is a tar archive. Unpack it."),
  PARQUET("PAR1\\x15", "it is a Parquet file. End its name in .parquet, or use --format parquet."),
  JSON_DOCUMENT(
      "\\{\\r?\\n\\s*\"[^\"\\n]*\"\\s*:",
      "it is a JSON document of several lines, such as an export's manifest. Leave it out, or if it"
          + " is data, write one object on each line."),
  ZIP("PK\\x03\\x04", "it is a zip archive or a workbook. Unpack it, or save it as CSV."),
  ORC("ORC.{0,16}[\\x00-\\x08]", binary("an ORC file")),
  AVRO("Obj\\x01", binary("an Avro file")),
  HADOOP("SEQ[\\x01-\\x06]|RCF\\x01", binary("a SequenceFile or an RCFile")),
  ARROW("ARROW1\\x00|FEA1\\x00|\\xff\\xff\\xff\\xff..\\x00\\x00", binary("an Arrow file")),
  WORKBOOK("\\xd0\\xcf\\x11\\xe0\\xa1\\xb1", binary("a workbook")),
  DATABASE(
      "SQLite format 3\\x00|.{8}DUCK.\\x00|PGCOPY\\n\\xff|PGDMP[\\x00-\\x08]",
      binary("a database's own file"));

  /** How Hadoop's blocks and zlib's streams may start. */
  private static final Pattern UNMARKED_CODEC = Pattern.compile("\\x00|x[\\x01\\x5e\\x9c\\xda]");

  private final Pattern start;
  private final String problem;

  Misnamed(String start, String problem) {
    this.start = Pattern.compile(start, Pattern.DOTALL);
    this.problem = problem;
  }

  private static String compressed(String codec, String ending) {
    return "it is compressed with " + codec + ". Add " + ending + " to its name, or to --format.";
  }

  private static String binary(String kind) {
    return "it is " + kind + ", and not text. Write it as Parquet or CSV, or use Spark.";
  }

  /**
   * Refuses a file in a codec that has no magic number, which only reading it with that shows.
   *
   * @param headIn gives the file's first bytes after a codec has expanded them, or fails
   */
  static void checkUnmarkedCodecs(
      Source source, String head, Function<Compression, String> headIn) {
    if (!UNMARKED_CODEC.matcher(head).lookingAt()) {
      return;
    }
    for (Compression codec :
        List.of(Compression.HADOOP_SNAPPY, Compression.HADOOP_LZ4, Compression.DEFLATE)) {
      if (expands(codec, headIn)) {
        throw source.invalid(compressed(codec.ending.substring(1), codec.ending));
      }
    }
  }

  private static boolean expands(Compression codec, Function<Compression, String> headIn) {
    try {
      return !headIn.apply(codec).isEmpty();
    } catch (PermacodeException notInThatCodec) {
      return false;
    }
  }

  /** Refuses a file whose first bytes, one to a character, show that it is not text. */
  static void check(Source source, String head) {
    for (Misnamed kind : values()) {
      if (kind.start.matcher(head).lookingAt()) {
        throw source.invalid(kind.problem);
      }
    }
  }
}
