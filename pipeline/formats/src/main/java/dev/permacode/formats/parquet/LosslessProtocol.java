package dev.permacode.formats.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.formats.Utf8;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import shaded.parquet.org.apache.thrift.TBaseHelper;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.protocol.TField;
import shaded.parquet.org.apache.thrift.protocol.TProtocol;
import shaded.parquet.org.apache.thrift.protocol.TStruct;
import shaded.parquet.org.apache.thrift.transport.TTransport;

/**
 * Carries through the library's classes what they can't hold, so that a copied column keeps it:
 * strings that are not UTF-8, and encodings and codecs that are newer than the library. The library
 * is shown a stand-in for each, and the original is written in its place.
 */
final class LosslessProtocol extends TCompactProtocol {
  /** Starts a string that has a character for each byte. No UTF-8 gives half a pair. */
  private static final String RAW = "\uDC00";

  // A path has a byte for each field's id in parquet.thrift, from the footer or page header down.
  private static final long CHUNK = 0x04_01_03;
  private static final long CHUNKS_ENCODINGS = 0x04_01_03_02;
  private static final long CHUNKS_CODEC = 0x04_01_03_04;
  private static final long CHUNKS_COUNTED_ENCODING = 0x04_01_03_0D_02L;
  private static final long PAGES_ENCODING = 0x05_02;
  private static final long DICTIONARY_PAGES_ENCODING = 0x07_02;
  private static final long V2_PAGES_ENCODING = 0x08_04;

  /** No values are read in these two, so a stand-in is never decoded. */
  private static final Encoding ENCODING_STAND_IN = Encoding.BIT_PACKED;

  private static final CompressionCodec CODEC_STAND_IN = CompressionCodec.LZO;

  /** The number that a file has at a path, where the library has a stand-in's. */
  private record Original(long path, int number) {}

  /** A chunk with an encoding or a codec that the library doesn't know. It can only be copied. */
  static final class NewerChunk extends ColumnMetaData {
    private static final long serialVersionUID = 1L;
    private final transient List<Original> originals;

    private NewerChunk(ColumnMetaData chunk, List<Original> originals) {
      super(chunk);
      this.originals = originals;
    }

    @Override
    public void write(TProtocol protocol) throws TException {
      List<Original> pending = ((LosslessProtocol) protocol).originals;
      pending.addAll(originals);
      super.write(protocol);
      pending.clear();
    }
  }

  private long path;

  /** Of the chunk that is being read or written, in order. */
  private final List<Original> originals = new ArrayList<>();

  private boolean chunkIsNewer;
  private int chunksRead;

  /** By the chunks' positions in the whole footer. */
  private final Map<Integer, List<Original>> newerChunks = new HashMap<>();

  LosslessProtocol(TTransport transport) {
    super(transport);
  }

  /** Puts a {@link NewerChunk} in the place of each such chunk, in the footer that was read. */
  void keepNewerChunks(FileMetaData footer) {
    if (newerChunks.isEmpty()) {
      return;
    }
    int position = 0;
    for (RowGroup group : Objects.requireNonNull(footer.row_groups)) {
      for (ColumnChunk chunk : group.columns) {
        List<Original> kept = chunk.meta_data == null ? null : newerChunks.get(position++);
        if (kept != null && chunk.meta_data != null) {
          chunk.meta_data = new NewerChunk(chunk.meta_data, kept);
        }
      }
    }
  }

  private void enter(TField field) {
    path = (path & ~0xFFL) | (field.id & 0xFF);
  }

  @Override
  public TStruct readStructBegin() throws TException {
    path <<= Byte.SIZE;
    return super.readStructBegin();
  }

  @Override
  public TField readFieldBegin() throws TException {
    TField field = super.readFieldBegin();
    long before = path;
    enter(field);
    if (before == CHUNKS_ENCODINGS && path == CHUNKS_CODEC) {
      throw new BadData(
          "its footer leaves out each column's path_in_schema, which this release needs. Write"
              + " the file again with it, as writers do by default.");
    }
    return field;
  }

  @Override
  public void readStructEnd() throws TException {
    super.readStructEnd();
    path >>>= Byte.SIZE;
    if (path == CHUNK) {
      if (chunkIsNewer) {
        newerChunks.put(chunksRead, List.copyOf(originals));
      }
      chunksRead++;
      chunkIsNewer = false;
      originals.clear();
    }
  }

  @Override
  public int readI32() throws TException {
    int number = super.readI32();
    int shown = number;
    if (path == CHUNKS_CODEC) {
      shown = CompressionCodec.findByValue(number) == null ? CODEC_STAND_IN.getValue() : number;
    } else if (isAtAnEncoding()) {
      shown = Encoding.findByValue(number) == null ? ENCODING_STAND_IN.getValue() : number;
    }
    if (isStandIn(shown)) {
      originals.add(new Original(path, number));
      chunkIsNewer |= shown != number;
    }
    return shown;
  }

  private boolean isAtAnEncoding() {
    return path == CHUNKS_ENCODINGS
        || path == CHUNKS_COUNTED_ENCODING
        || path == PAGES_ENCODING
        || path == DICTIONARY_PAGES_ENCODING
        || path == V2_PAGES_ENCODING;
  }

  private boolean isStandIn(int number) {
    return path == CHUNKS_CODEC
        ? number == CODEC_STAND_IN.getValue()
        : number == ENCODING_STAND_IN.getValue() && isAtAnEncoding();
  }

  @Override
  public String readString() throws TException {
    byte[] bytes = TBaseHelper.byteBufferToByteArray(readBinary());
    return Utf8.isValid(bytes, 0, bytes.length)
        ? new String(bytes, UTF_8)
        : RAW + new String(bytes, ISO_8859_1);
  }

  @Override
  public void writeStructBegin(TStruct struct) throws TException {
    path <<= Byte.SIZE;
    super.writeStructBegin(struct);
  }

  @Override
  public void writeFieldBegin(TField field) throws TException {
    enter(field);
    super.writeFieldBegin(field);
  }

  @Override
  public void writeStructEnd() throws TException {
    super.writeStructEnd();
    path >>>= Byte.SIZE;
  }

  @Override
  public void writeI32(int number) throws TException {
    for (int i = 0; i < originals.size() && isStandIn(number); i++) {
      if (originals.get(i).path == path) {
        super.writeI32(originals.remove(i).number);
        return;
      }
    }
    super.writeI32(number);
  }

  @Override
  public void writeString(String text) throws TException {
    writeBinary(
        ByteBuffer.wrap(
            text.startsWith(RAW) ? text.substring(1).getBytes(ISO_8859_1) : text.getBytes(UTF_8)));
  }
}
