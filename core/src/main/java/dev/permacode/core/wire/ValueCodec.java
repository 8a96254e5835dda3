package dev.permacode.core.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import java.io.IOException;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The encoding of one type's values, as they follow a field's number. */
abstract class ValueCodec {
  /** Bounds the memory that a few bytes can stand for. */
  static final int MAX_ELEMENTS = 1 << 20;

  private static final Map<Class<?>, ValueCodec> BY_TYPE = new ConcurrentHashMap<>();

  final int wireType;

  ValueCodec(int wireType) {
    this.wireType = wireType;
  }

  /**
   * The exact size, so that megabytes of strings are copied once. A message also lists its fields.
   */
  abstract int size(Object value, FieldList list);

  /** All but what {@link #size} has listed. */
  abstract void write(Object value, Sink out) throws IOException;

  abstract Object read(CodedInputStream in) throws IOException;

  /** What a field holds when it was not written. */
  abstract Object zero();

  boolean isZero(Object value) {
    return value.equals(zero());
  }

  int level(Object value) {
    return FormatLevel.OLDEST;
  }

  void validate() {}

  /** Refuses to write a list that could not be read back. */
  static void requireReadable(int elements, int most) {
    if (elements > most) {
      throw PermacodeException.invalid(
          "A message or record may have %d items in a list, and this one has %d."
              .formatted(most, elements));
    }
  }

  static ValueCodec forType(Type type) {
    Class<?> raw =
        (Class<?>) (type instanceof ParameterizedType generic ? generic.getRawType() : type);
    ValueCodec codec = BY_TYPE.get(raw);
    if (codec == null) {
      codec = create(raw);
      BY_TYPE.put(raw, codec);
    }
    return codec;
  }

  private static ValueCodec create(Class<?> type) {
    if (type.isRecord()) {
      return new RecordCodec(type);
    } else if (type.isEnum()) {
      return new EnumCodec(type);
    } else if (type.isSealed()) {
      return new SealedCodec(type);
    }
    return BasicCodecs.of(type);
  }

  static Tag tagOf(AnnotatedElement element) {
    Tag tag = element.getAnnotation(Tag.class);
    if (tag == null) {
      throw new IllegalStateException(element + " needs a @Tag.");
    }
    return tag;
  }

  static <V> void putOnce(Map<Integer, V> byTag, int tag, V value, Class<?> owner) {
    if (byTag.put(tag, value) != null) {
      throw new IllegalStateException(owner.getName() + " uses tag " + tag + " twice.");
    }
  }

  static PermacodeException unknown(String part, int tag, Class<?> owner) {
    return new PermacodeException(
        Kind.TOO_NEW,
        "This release doesn't know %s %d of %s, which comes from a later one. Use a later release."
            .formatted(part, tag, owner.getSimpleName()));
  }

  /** A value whose bytes follow their length. Without any, it is zero. */
  abstract static class Delimited extends ValueCodec {
    private volatile @Nullable Object zero;

    Delimited() {
      super(WireFormat.WIRETYPE_LENGTH_DELIMITED);
    }

    /** Reads up to the input's limit. */
    abstract Object readBody(CodedInputStream in) throws IOException;

    @Override
    final Object read(CodedInputStream in) throws IOException {
      int outer = in.pushLimit(in.readRawVarint32());
      Object value = readBody(in);
      in.popLimit(outer);
      return value;
    }

    @Override
    final Object zero() {
      Object known = zero;
      if (known == null) {
        try {
          known = readBody(CodedInputStream.newInstance(new byte[0]));
        } catch (IOException needsBytes) {
          throw ByteReader.malformed();
        }
        zero = known;
      }
      return known;
    }
  }
}
