package dev.permacode.gateway.arrow;

import com.google.flatbuffers.FlatBufferBuilder;
import dev.permacode.client.Mark;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.function.IntPredicate;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.Endianness;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.apache.arrow.flatbuf.Utf8;

/** Makes the messages of an Arrow stream that has one column, of codes or of values. */
public final class ColumnWriter {
  private ColumnWriter() {}

  public static IpcMessage codeSchema(Mark mark, Map<String, ?> metadata) {
    FlatBufferBuilder header = new FlatBufferBuilder();
    int type = Int.createInt(header, Long.SIZE, true);
    return schema(header, field(header, "code", Type.Int, type, Map.of(Mark.KEY, mark)), metadata);
  }

  public static IpcMessage valueSchema(boolean binary, Map<String, ?> metadata) {
    FlatBufferBuilder header = new FlatBufferBuilder();
    // Both types are an empty table.
    Utf8.startUtf8(header);
    int type = Utf8.endUtf8(header);
    byte typeTag = binary ? Type.Binary : Type.Utf8;
    return schema(header, field(header, "value", typeTag, type, Map.of()), metadata);
  }

  private static int field(
      FlatBufferBuilder header, String name, byte typeTag, int type, Map<String, ?> metadata) {
    int children = Field.createChildrenVector(header, new int[0]);
    int pairs = Field.createCustomMetadataVector(header, pairs(header, metadata));
    return Field.createField(
        header, header.createString(name), true, typeTag, type, 0, children, pairs);
  }

  private static int[] pairs(FlatBufferBuilder header, Map<String, ?> metadata) {
    return metadata.entrySet().stream()
        .mapToInt(
            pair ->
                KeyValue.createKeyValue(
                    header,
                    header.createString(pair.getKey()),
                    header.createString(String.valueOf(pair.getValue()))))
        .toArray();
  }

  private static IpcMessage schema(FlatBufferBuilder header, int field, Map<String, ?> metadata) {
    int schema =
        Schema.createSchema(
            header,
            Endianness.Little,
            Schema.createFieldsVector(header, new int[] {field}),
            Schema.createCustomMetadataVector(header, pairs(header, metadata)),
            0);
    return message(header, MessageHeader.Schema, schema, ByteBuffer.allocate(0));
  }

  /** A row without a code is null. */
  public static IpcMessage batch(Codes codes) {
    int rows = codes.count();
    Batch batch = new Batch(rows, codes.gaps(), codes::has, Long.BYTES * rows);
    batch.buffer(1).asLongBuffer().put(codes.array());
    return batch.message();
  }

  public static IpcMessage batch(Strings values) {
    int rows = values.count();
    Batch batch =
        new Batch(
            rows,
            values.nullCount(),
            row -> !values.isNull(row),
            Integer.BYTES * (rows + 1),
            values.totalBytes());
    ByteBuffer offsets = batch.buffer(1);
    for (int row = 0; row <= rows; row++) {
      offsets.putInt(Integer.BYTES * row, values.start(row));
    }
    batch.buffer(2).put(values.bytes(), 0, values.totalBytes());
    return batch.message();
  }

  private static IpcMessage message(
      FlatBufferBuilder header, byte tag, int content, ByteBuffer body) {
    header.finish(Message.createMessage(header, MetadataVersion.V5, tag, content, body.limit(), 0));
    return new IpcMessage(header.dataBuffer(), body);
  }

  /** A body of buffers, each padded to whole words. The first marks the rows that aren't null. */
  private static final class Batch {
    private final int rows;
    private final int nulls;
    private final int[] lengths;
    private final int[] starts;
    private final ByteBuffer body;

    Batch(int rows, int nulls, IntPredicate isPresent, int... dataLengths) {
      this.rows = rows;
      this.nulls = nulls;
      lengths = new int[1 + dataLengths.length];
      lengths[0] = nulls == 0 ? 0 : Math.ceilDiv(rows, Byte.SIZE);
      System.arraycopy(dataLengths, 0, lengths, 1, dataLengths.length);
      starts = new int[lengths.length + 1];
      for (int i = 0; i < lengths.length; i++) {
        starts[i + 1] = starts[i] + Math.ceilDiv(lengths[i], Long.BYTES) * Long.BYTES;
      }
      byte[] bytes = new byte[starts[lengths.length]];
      for (int row = 0; nulls > 0 && row < rows; row++) {
        bytes[row >>> 3] |= (byte) (isPresent.test(row) ? 1 << (row & 7) : 0);
      }
      body = ByteBuffer.wrap(bytes);
    }

    ByteBuffer buffer(int index) {
      return body.slice(starts[index], lengths[index]).order(ByteOrder.LITTLE_ENDIAN);
    }

    IpcMessage message() {
      FlatBufferBuilder header = new FlatBufferBuilder();
      RecordBatch.startNodesVector(header, 1);
      FieldNode.createFieldNode(header, rows, nulls);
      int nodes = header.endVector();
      RecordBatch.startBuffersVector(header, lengths.length);
      // FlatBuffers are built from the end.
      for (int i = lengths.length - 1; i >= 0; i--) {
        Buffer.createBuffer(header, starts[i], lengths[i]);
      }
      int batch = RecordBatch.createRecordBatch(header, rows, nodes, header.endVector(), 0, 0);
      return ColumnWriter.message(header, MessageHeader.RecordBatch, batch, body);
    }
  }
}
