package dev.permacode.formats.text;

/** What a text file may be wrapped in. */
enum Compression {
  NONE(""),
  GZIP(".gz"),
  PADDED_GZIP(".gz"),
  ZSTD(".zst"),
  BZIP2(".bz2"),
  XZ(".xz"),
  DEFLATE(".deflate"),
  HADOOP_LZ4(".lz4"),
  HADOOP_SNAPPY(".snappy"),
  LZ4_FRAMES(".lz4"),
  SNAPPY_FRAMES(".snappy");

  final String ending;

  Compression(String ending) {
    this.ending = ending;
  }

  /** False for those that only a file's first bytes, or an option, can choose. */
  boolean isChosenByName() {
    return this != PADDED_GZIP && this != LZ4_FRAMES && this != SNAPPY_FRAMES;
  }

  /** Hadoop's blocks have no magic number, and share their endings with formats that have one. */
  Compression variantOf(String storedHead, boolean exact) {
    if (this == GZIP && exact) {
      return PADDED_GZIP;
    }
    if (this == HADOOP_LZ4 && storedHead.startsWith("\4\"M\030")) {
      return LZ4_FRAMES;
    }
    return this == HADOOP_SNAPPY && storedHead.startsWith("\377\6\0\0sNaPpY")
        ? SNAPPY_FRAMES
        : this;
  }

  /** Each is a class of its own, so that its library is loaded only when a file needs it. */
  CompressionCodec codec() {
    return switch (this) {
      case NONE -> new Codecs.None();
      case GZIP, PADDED_GZIP -> new Codecs.Gzip(this == PADDED_GZIP);
      case ZSTD -> new Codecs.Zstandard();
      case BZIP2 -> new Codecs.Bzip2();
      case XZ -> new Codecs.Xz();
      case DEFLATE -> new Zlib();
      case HADOOP_LZ4 -> HadoopBlocks.lz4();
      case HADOOP_SNAPPY -> HadoopBlocks.snappy();
      case LZ4_FRAMES -> new Codecs.Lz4Frames();
      case SNAPPY_FRAMES -> new Codecs.SnappyFrames();
    };
  }
}
