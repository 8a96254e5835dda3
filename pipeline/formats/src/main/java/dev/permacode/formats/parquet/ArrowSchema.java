package dev.permacode.formats.parquet;

import com.google.flatbuffers.FlatBufferBuilder;
import com.google.flatbuffers.Table;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.Objects;
import org.apache.arrow.flatbuf.Binary;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.apache.arrow.flatbuf.Utf8;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/**
 * Adds a field to Arrow's stored schema, which alone has the other columns' time zones, durations
 * and categories. The new message holds the old one whole and points at its fields, so types that
 * this code has never heard of survive.
 */
final class ArrowSchema {
  /** A message follows this marker and its length, and is padded to a multiple of 8 bytes. */
  private static final int CONTINUATION = -1;

  private static final int PREFIX_BYTES = 8;

  // Where a Schema table's vtable has these fields.
  private static final int FIELDS = 6;
  private static final int CUSTOM_METADATA = 8;

  private ArrowSchema() {}

  /** The new schema in Base64, or null if the old one can't be understood. */
  static @Nullable String extend(String base64, SchemaElement added) {
    try {
      ByteBuffer framed = littleEndian(Base64.getDecoder().decode(base64));
      if (framed.getInt(0) != CONTINUATION) {
        return null;
      }
      byte[] message = extend(framed.slice(PREFIX_BYTES, framed.getInt(Integer.BYTES)), added);
      int padded = Math.ceilDiv(message.length, Long.BYTES) * Long.BYTES;
      byte[] result = new byte[PREFIX_BYTES + padded];
      littleEndian(result).putInt(CONTINUATION).putInt(padded).put(message);
      return Base64.getEncoder().encodeToString(result);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      return null;
    }
  }

  private static ByteBuffer littleEndian(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static byte[] extend(ByteBuffer old, SchemaElement added) {
    Message message = Message.getRootAsMessage(old);
    OldSchema schema = new OldSchema();
    if (message.headerType() != MessageHeader.Schema || message.header(schema) == null) {
      throw new IllegalArgumentException("Not a schema.");
    }
    FlatBufferBuilder builder = new FlatBufferBuilder();
    builder.prep(Long.BYTES, old.limit());
    for (int i = old.limit() - 1; i >= 0; i--) {
      builder.addByte(old.get(i));
    }
    // The builder counts its offsets back from the end.
    int oldStart = builder.offset();
    int[] fields = schema.elements(FIELDS, oldStart, 1);
    fields[fields.length - 1] = field(builder, added);
    int fieldVector = Schema.createFieldsVector(builder, fields);
    int[] notes = schema.elements(CUSTOM_METADATA, oldStart, 0);
    Schema parsed = (Schema) message.header(new Schema());
    for (int i = 0; i < notes.length; i++) {
      KeyValue note = parsed.customMetadata(i);
      if (PandasLabels.KEY.equals(note.key()) && note.value() != null) {
        int value = builder.createString(PandasLabels.extend(note.value(), added.name));
        notes[i] = KeyValue.createKeyValue(builder, builder.createString(note.key()), value);
      }
    }
    int metadataVector = Schema.createCustomMetadataVector(builder, notes);
    Schema.startSchema(builder);
    Schema.addFields(builder, fieldVector);
    Schema.addCustomMetadata(builder, metadataVector);
    int header = Schema.endSchema(builder);
    builder.finish(
        Message.createMessage(builder, message.version(), MessageHeader.Schema, header, 0, 0));
    return builder.sizedByteArray();
  }

  private static int field(FlatBufferBuilder builder, SchemaElement column) {
    byte kind;
    int type;
    if (column.type == org.apache.parquet.format.Type.INT64) {
      kind = Type.Int;
      type = Int.createInt(builder, Long.SIZE, true);
    } else if (column.isSetLogicalType()) {
      kind = Type.Utf8;
      Utf8.startUtf8(builder);
      type = Utf8.endUtf8(builder);
    } else {
      kind = Type.Binary;
      Binary.startBinary(builder);
      type = Binary.endBinary(builder);
    }
    int name = builder.createString(column.name);
    int children = Field.createChildrenVector(builder, new int[0]);
    return Field.createField(builder, name, true, kind, type, 0, children, 0);
  }

  /** The generated class hides where its vectors' elements are. */
  private static final class OldSchema extends Table {
    /** The builder's offsets of a vector's elements, followed by spare places. */
    int[] elements(int vector, int oldStart, int spare) {
      int offset = __offset(vector);
      int count = offset == 0 ? 0 : __vector_len(offset);
      int[] elements = new int[checkInside(count) + spare];
      for (int i = 0; i < count; i++) {
        elements[i] = oldStart - checkInside(__indirect(__vector(offset) + i * Integer.BYTES));
      }
      return elements;
    }

    private int checkInside(int position) {
      return Objects.checkIndex(position, bb.limit());
    }
  }
}
