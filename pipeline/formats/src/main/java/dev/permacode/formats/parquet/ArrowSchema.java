package dev.permacode.formats.parquet;

import com.google.flatbuffers.FlatBufferBuilder;
import com.google.flatbuffers.Table;
import dev.permacode.core.MarkKeys;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
 * Changes the fields or a note of Arrow's stored schema, which alone has the other columns' time
 * zones, durations and categories. The new message holds the old one whole and points at its
 * fields, so types that this code has never heard of survive.
 */
final class ArrowSchema {
  static final String KEY = "ARROW:schema";
  private static final String EXTENSION = "ARROW:extension:name";

  /** A message follows this marker and its length, and is padded to a multiple of 8 bytes. */
  private static final int CONTINUATION = -1;

  private static final int PREFIX_BYTES = 8;

  // Where a Schema table's vtable has these fields.
  private static final int FIELDS = 6;
  private static final int CUSTOM_METADATA = 8;

  // And where a Field table's has these.
  private static final int NAME = 4;
  private static final int TYPE = 10;
  private static final int DICTIONARY = 12;
  private static final int CHILDREN = 14;
  private static final int NOTES_OF_FIELD = 16;

  private ArrowSchema() {}

  /** The new schema in Base64, or null if the old one can't be understood. */
  static @Nullable String extend(String base64, SchemaElement added) {
    return rewrite(
        base64,
        (copy, _, fields) -> fields.add(field(copy.builder, added)),
        PandasLabels.KEY,
        old -> old == null ? null : PandasLabels.extend(old, added.name));
  }

  /** The same, for leaving out the field that the path of names leads to. */
  static @Nullable String without(String base64, List<String> path) {
    return rewrite(
        base64,
        (copy, parsed, fields) -> copy.remove(parsed, fields, path),
        PandasLabels.KEY,
        old -> old == null ? null : PandasLabels.without(old, path));
  }

  /**
   * With the mark among the table's notes, which Arrow's readers show in place of the footer's, and
   * in place of any that the column's field has.
   */
  static String withMark(String base64, String column, String mark) {
    String key = MarkKeys.inTable(column);
    return Objects.requireNonNullElse(
        rewrite(
            base64,
            (copy, parsed, fields) -> copy.mark(parsed, fields, column, mark),
            key,
            _ -> mark),
        base64);
  }

  /** Each field's own metadata, by its name. */
  static Map<String, Map<String, String>> notesOfFields(String base64) {
    Map<String, Map<String, String>> notes = new HashMap<>();
    try {
      Schema schema = schemaIn(unframed(base64));
      for (int i = 0; i < schema.fieldsLength(); i++) {
        Field field = schema.fields(i);
        for (int note = 0; note < field.customMetadataLength(); note++) {
          KeyValue pair = field.customMetadata(note);
          notes.computeIfAbsent(field.name(), _ -> new HashMap<>()).put(pair.key(), pair.value());
        }
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException notUnderstood) {
      // So it tells nothing more.
    }
    return notes;
  }

  /**
   * What Arrow's schema says of a column beyond what Parquet's can.
   *
   * @param signed whether its integers are, or null if it has none
   * @param otherMeaning the name of a type whose stored numbers stand for something else
   */
  record Meaning(@Nullable Boolean signed, @Nullable String otherMeaning) {
    static final Meaning NONE = new Meaning(null, null);
  }

  /** Of the column or field of that name. */
  static Meaning meaningOf(String base64, String name) {
    try {
      Field field = fieldOf(schemaIn(unframed(base64)).fieldsVector(), name);
      if (field == null) {
        return Meaning.NONE;
      }
      String other = field.typeType() == Type.Duration ? "duration" : null;
      for (int note = 0; note < field.customMetadataLength(); note++) {
        if (EXTENSION.equals(field.customMetadata(note).key())) {
          other = field.customMetadata(note).value();
        }
      }
      Int integer = field.typeType() == Type.Int ? (Int) field.type(new Int()) : null;
      return new Meaning(integer == null ? null : integer.isSigned(), other);
    } catch (IllegalArgumentException | IndexOutOfBoundsException notUnderstood) {
      return Meaning.NONE;
    }
  }

  private static @Nullable Field fieldOf(Field.@Nullable Vector fields, String name) {
    Field found = null;
    for (int i = 0; found == null && fields != null && i < fields.length(); i++) {
      Field field = fields.get(i);
      String prefix = field.name() + ".";
      if (name.equals(field.name())) {
        found = field;
      } else if (name.startsWith(prefix)) {
        found = fieldOf(field.childrenVector(), name.substring(prefix.length()));
      }
    }
    return found;
  }

  /** Gives a note's new value, or null to leave it as it is. It is given null if there is none. */
  private interface Note {
    @Nullable String change(@Nullable String old);
  }

  /** Changes the builder's offsets of the schema's fields. */
  private interface Edit {
    void apply(Copy copy, Field.Vector parsed, List<Integer> fields);
  }

  private static ByteBuffer unframed(String base64) {
    ByteBuffer framed = littleEndian(Base64.getDecoder().decode(base64));
    if (framed.getInt(0) != CONTINUATION) {
      throw new IllegalArgumentException("Not a message.");
    }
    return framed.slice(PREFIX_BYTES, framed.getInt(Integer.BYTES));
  }

  private static Schema schemaIn(ByteBuffer bytes) {
    Message message = Message.getRootAsMessage(bytes);
    Schema schema = new Schema();
    if (message.headerType() != MessageHeader.Schema || message.header(schema) == null) {
      throw new IllegalArgumentException("Not a schema.");
    }
    return schema;
  }

  private static @Nullable String rewrite(String base64, Edit edit, String key, Note note) {
    try {
      byte[] message = rewrite(unframed(base64), edit, key, note);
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

  private static byte[] rewrite(ByteBuffer old, Edit edit, String key, Note note) {
    Schema parsed = schemaIn(old);
    Message message = Message.getRootAsMessage(old);
    OldTable schema = (OldTable) message.header(new OldTable());
    FlatBufferBuilder builder = new FlatBufferBuilder();
    builder.prep(Long.BYTES, old.limit());
    for (int i = old.limit() - 1; i >= 0; i--) {
      builder.addByte(old.get(i));
    }
    // The builder counts its offsets back from the end.
    int oldStart = builder.offset();
    List<Integer> fields = listOf(schema.elements(FIELDS, oldStart));
    edit.apply(new Copy(builder, schema, oldStart), parsed.fieldsVector(), fields);
    int fieldVector = Schema.createFieldsVector(builder, arrayOf(fields));
    int[] notes = schema.elements(CUSTOM_METADATA, oldStart);
    int at = 0;
    while (at < notes.length && !key.equals(parsed.customMetadata(at).key())) {
      at++;
    }
    String value = note.change(at < notes.length ? parsed.customMetadata(at).value() : null);
    if (value != null) {
      notes = Arrays.copyOf(notes, Math.max(notes.length, at + 1));
      notes[at] =
          KeyValue.createKeyValue(builder, builder.createString(key), builder.createString(value));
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

  private static List<Integer> listOf(int[] offsets) {
    return new ArrayList<>(Arrays.stream(offsets).boxed().toList());
  }

  private static int[] arrayOf(List<Integer> offsets) {
    return offsets.stream().mapToInt(Integer::intValue).toArray();
  }

  /** The old message in the builder. A changed field is a new one that points at its old parts. */
  private record Copy(FlatBufferBuilder builder, OldTable schema, int oldStart) {
    void mark(Field.Vector parsed, List<Integer> fields, String column, String mark) {
      for (int i = 0; i < fields.size(); i++) {
        Field field = parsed.get(i);
        if (column.equals(field.name())) {
          OldTable old = schema.tableAt(oldStart - fields.get(i));
          fields.set(
              i, changed(field, old, old.part(CHILDREN, oldStart), markedNotes(field, old, mark)));
        }
      }
    }

    private int markedNotes(Field parsed, OldTable field, String mark) {
      int[] notes = field.elements(NOTES_OF_FIELD, oldStart);
      for (int i = 0; i < notes.length; i++) {
        String key = parsed.customMetadata(i).key();
        if (MarkKeys.OF_COLUMN.equals(key) || MarkKeys.OF_FIRST_RELEASE.equals(key)) {
          int newKey = builder.createString(MarkKeys.OF_COLUMN);
          notes[i] = KeyValue.createKeyValue(builder, newKey, builder.createString(mark));
        }
      }
      return Field.createCustomMetadataVector(builder, notes);
    }

    void remove(Field.Vector parsed, List<Integer> fields, List<String> path) {
      for (int i = fields.size() - 1; i >= 0; i--) {
        Field field = parsed.get(i);
        if (path.equals(Collections.singletonList(field.name()))) {
          fields.remove(/* index */ i);
        } else if (path.getFirst().equals(field.name())) {
          OldTable old = schema.tableAt(oldStart - fields.get(i));
          List<Integer> children = listOf(old.elements(CHILDREN, oldStart));
          remove(field.childrenVector(), children, path.subList(1, path.size()));
          int vector = Field.createChildrenVector(builder, arrayOf(children));
          fields.set(i, changed(field, old, vector, old.part(NOTES_OF_FIELD, oldStart)));
        }
      }
    }

    private int changed(Field parsed, OldTable old, int children, int notes) {
      return Field.createField(
          builder,
          old.part(NAME, oldStart),
          parsed.nullable(),
          parsed.typeType(),
          old.part(TYPE, oldStart),
          old.part(DICTIONARY, oldStart),
          children,
          notes);
    }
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

  /** The generated classes hide where their parts are. */
  private static final class OldTable extends Table {
    OldTable tableAt(int position) {
      OldTable table = new OldTable();
      table.__reset(position, bb);
      return table;
    }

    /** The builder's offset of a string, table or vector, or 0 if there is none. */
    int part(int slot, int oldStart) {
      int offset = __offset(slot);
      return offset == 0 ? 0 : oldStart - checkInside(__indirect(bb_pos + offset));
    }

    /** The builder's offsets of a vector's elements. */
    int[] elements(int vector, int oldStart) {
      int offset = __offset(vector);
      int count = offset == 0 ? 0 : __vector_len(offset);
      int[] elements = new int[checkInside(count)];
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
