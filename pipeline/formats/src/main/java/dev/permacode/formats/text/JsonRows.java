package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.ValueKind;
import dev.permacode.formats.Columns;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.Utf8;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory.Feature;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/** Parses one JSON object a row. One parser is fed all the rows, since making one is slow. */
final class JsonRows extends JsonLines {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(Feature.CHARSET_DETECTION)
          .disable(Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          // Python writes NaN, and one in another column is no reason to refuse a row.
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNumberLength(Strings.MAX_VALUE_BYTES).build())
          .build();

  private static final int ROWS_BETWEEN_PATTERNS = 64;

  private final Predicate<String> isWanted;
  private final String path;
  private final ReadOptions options;
  private final CharsetEncoder encoder = UTF_8.newEncoder();
  private final LineFeeder feeder = new LineFeeder();
  private final List<String> otherFields = new ArrayList<>();
  private List<String> shownFields = otherFields;
  private int fieldsBeforeColumn;
  private int rowsParsed;
  private @Nullable JsonPattern pattern;
  private List<String> patternFields = List.of();
  private @Nullable JsonParser parser;
  private boolean found;
  private @Nullable String valueOnPath;

  // Views of the parser's characters and of the value, which are kept to save garbage.
  private CharBuffer characters = CharBuffer.allocate(0);
  private ByteBuffer encoded = ByteBuffer.wrap(OutputStyle.NOTHING);

  /**
   * The test sees the name of each field, unless an earlier row had just the same, and may refuse
   * the row. Inside the objects that lead to a column such as {@code user.id}, it sees names of
   * that form.
   */
  JsonRows(
      Window window, ReadOptions options, @Nullable String column, Predicate<String> isWanted) {
    super(window);
    path = column != null && column.contains(".") ? column : "";
    this.isWanted = isWanted;
    this.options = options;
    value = OutputStyle.NOTHING;
  }

  @Override
  boolean next() {
    if (pattern != null && pattern.read(this)) {
      shownFields = patternFields;
      found = true;
      valueOnPath = null;
      return true;
    }
    shownFields = otherFields;
    otherFields.clear();
    found = false;
    valueOnPath = null;
    if (!super.next()) {
      return false;
    }
    if (rowEnd == rowStart) {
      return true;
    }
    // Jackson would take a too-long encoding of a character for the character itself.
    if (!Utf8.isValid(window.bytes, rowStart, rowEnd - rowStart)) {
      throw new BadRow("it is not valid UTF-8, which JSON must be. Give the file's --encoding.");
    }
    try {
      parseObject();
    } catch (StreamConstraintsException e) {
      throw new BadRow("its JSON is nested too deeply, or has too long a name or number.");
    } catch (JacksonException e) {
      throw notOneObject();
    }
    if (found && path.isEmpty() && rowsParsed++ % ROWS_BETWEEN_PATTERNS == 0) {
      pattern = JsonPattern.of(this, fieldsBeforeColumn);
      patternFields = List.copyOf(otherFields);
    }
    return true;
  }

  /** Whether the current row has the wanted field, even as a null. */
  boolean hasColumn() {
    return found;
  }

  /** The names of the current row's other fields, until the next row. */
  List<String> otherFields() {
    return shownFields;
  }

  /** A field of the current row that has a plain value, where an object should hold the column. */
  @Nullable String valueOnPath() {
    return valueOnPath;
  }

  private BadRow notOneObject() {
    String problem = "it is not one whole, valid JSON object";
    if (window.bytes[rowStart] == '[') {
      problem = "it starts a JSON array";
    } else if (window.bytes[rowStart] == '#' || window.bytes[rowStart] == '/') {
      problem = "it is a comment, which --skip-rows passes over at the top of a file";
    } else if (ByteSearch.find(window.bytes, rowStart, rowEnd, '\r') < rowEnd) {
      problem += ", and has a carriage return in it where LF or CRLF may be meant";
    }
    return new BadRow(problem + ". JSON Lines has one object on each line.");
  }

  private void parseObject() {
    feeder.next = rowStart;
    if (parser == null) {
      parser = JSON.createParser(ObjectReadContext.empty(), feeder);
    }
    JsonParser json = parser;
    if (json.nextToken() != JsonToken.START_OBJECT) {
      throw notOneObject();
    }
    parseFields(json, "");
    if (feeder.next < rowEnd || json.currentLocation().getByteOffset() != feeder.bytesFed) {
      throw notOneObject();
    }
  }

  private void parseFields(JsonParser json, String prefix) {
    for (String own; (own = json.nextName()) != null; ) {
      String name = prefix.isEmpty() ? own : prefix + own;
      JsonToken token = json.nextToken();
      if (!isWanted.test(name)) {
        otherFields.add(name);
        if (token == JsonToken.VALUE_NULL || !leadsToColumn(name)) {
          json.skipChildren();
        } else if (!token.isStructStart()) {
          valueOnPath = name;
        } else if (token == JsonToken.START_OBJECT) {
          parseFields(json, name + ".");
        } else {
          throw new BadRow(
              "the field " + Columns.show(name) + " is an array, and so has no one value.");
        }
      } else if (found) {
        throw new BadRow("the field " + Columns.show(name) + " appears twice. Remove one.");
      } else {
        found = true;
        fieldsBeforeColumn = otherFields.size();
        takeValue(json, token, name);
      }
    }
  }

  private boolean leadsToColumn(String name) {
    return path.startsWith(".", name.length())
        && path.regionMatches(true, 0, name, 0, name.length());
  }

  private void takeValue(JsonParser json, JsonToken token, String name) {
    if (token == JsonToken.VALUE_NUMBER_FLOAT && options.kind().get() != ValueKind.INTEGER) {
      throw new BadRow(
          "the field %s is a floating-point number. If the ids are whole numbers, use --as integer."
              .formatted(Columns.show(name)));
    }
    switch (token) {
      case VALUE_NULL -> {}
      case VALUE_STRING, VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT ->
          encode(json.getStringCharacters(), json.getStringOffset(), json.getStringLength());
      case VALUE_TRUE, VALUE_FALSE -> {
        if (options.holdsIds()) {
          throw wrongType(name, "true or false");
        }
        encode(token.asCharArray(), 0, token.asCharArray().length);
      }
      case START_OBJECT ->
          throw new BadRow(
              "the field %s is an object. Name a field in it, such as %s."
                  .formatted(Columns.show(name), Columns.show(name + ".id")));
      default -> throw wrongType(name, "an array");
    }
  }

  private static BadRow wrongType(String name, String type) {
    return new BadRow(
        "the field " + Columns.show(name) + " is " + type + ". Use a string or an integer.");
  }

  @SuppressWarnings("ReferenceEquality") // The parser seldom changes its array.
  private void encode(char[] text, int start, int length) {
    if (characters.array() != text) {
      characters = CharBuffer.wrap(text);
    }
    // No character takes more bytes in UTF-8 than it did in the row.
    if (encoded.capacity() < rowEnd - rowStart) {
      encoded = ByteBuffer.allocate(2 * (rowEnd - rowStart));
    }
    value = encoded.array();
    valueStart = 0;
    characters.limit(start + length).position(start);
    if (encoder.reset().encode(characters, encoded.clear(), true).isError()) {
      throw new BadRow("the value holds half of a surrogate pair, which UTF-8 can't spell.");
    }
    valueLength = encoded.position();
  }

  /** Ends with the current line, so that an object can't run on to the next. */
  private final class LineFeeder extends InputStream {
    private int next;
    private long bytesFed;

    @Override
    public int read(byte[] target, int offset, int length) {
      int count = Math.min(length, rowEnd - next);
      System.arraycopy(window.bytes, next, target, offset, count);
      next += count;
      bytesFed += count;
      return count > 0 ? count : -1;
    }

    @Override
    public int read() {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }
  }
}
