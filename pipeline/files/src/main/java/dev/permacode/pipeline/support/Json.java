package dev.permacode.pipeline.support;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;

/** Records to and from JSON, with names in snake case. */
public final class Json {
  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              // Files' names are keys, and there is no end to them.
              JsonFactory.builder()
                  .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                  .build())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .addModule(new SimpleModule().addSerializer(Address.class, ToStringSerializer.instance))
          .build();

  private static final ObjectReader SKIMMER =
      MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  /** Of the files that commands leave for later ones. See docs/storage-format.md. */
  private static final int FORMAT = 1;

  private record Stored(int format, @JsonUnwrapped Object content) {}

  private record Header(Optional<Long> format) {}

  private Json() {}

  /** Does now the reflection that writing the type will need. */
  public static void preload(Class<?> type) {
    var _ = MAPPER.writerFor(type);
    var _ = MAPPER.writerFor(Stored.class);
  }

  public static String of(Object value) {
    return MAPPER.writeValueAsString(value);
  }

  /** The text of a file for {@link #read}: the record, and the format's version. */
  public static String stored(Object value) {
    return of(new Stored(FORMAT, value));
  }

  public static <T> T read(Path file, Class<T> type) throws IOException {
    return parse(file.toString(), Files.readAllBytes(file), type);
  }

  public static <T> T parse(String file, byte[] text, Class<T> type) {
    try {
      // In two passes, as a tree of a large manifest would take several times its memory.
      Header header = MAPPER.readValue(text, Header.class);
      if (header == null) {
        throw damaged(file);
      }
      checkFormat(file, header.format.orElse(0L));
      return MAPPER.readValue(text, type);
    } catch (JacksonException e) {
      throw damaged(file);
    }
  }

  /** The fields of a stored object, one at a time. */
  public static final class Fields {
    private final String file;
    private final JsonParser parser;

    private Fields(String file, JsonParser parser) {
      this.file = file;
      this.parser = parser;
    }

    /** The next one's name, or null at the end. Its value must then be taken or skipped. */
    public @Nullable String next() {
      String name = parser.nextName();
      var _ = parser.nextToken();
      if (!"format".equals(name)) {
        return name;
      }
      checkFormat(file, parser.getLongValue());
      return next();
    }

    public <T> T valueAs(Class<T> type) {
      return SKIMMER.forType(type).readValue(parser);
    }

    public List<String> keysOfValue() {
      List<String> keys = new ArrayList<>();
      for (String key = parser.nextName(); key != null; key = parser.nextName()) {
        keys.add(key);
        parser.nextToken();
        skipValue();
      }
      return keys;
    }

    public void skipValue() {
      var _ = parser.skipChildren();
    }
  }

  /** Reads no more of a stored file than the function asks for. Null means that it is damaged. */
  public static <T> T skim(String file, InputStream in, Function<Fields, @Nullable T> reader)
      throws IOException {
    try (JsonParser parser = SKIMMER.createParser(in)) {
      var _ = parser.nextToken();
      T result = reader.apply(new Fields(file, parser));
      if (result == null) {
        throw damaged(file);
      }
      return result;
    } catch (JacksonIOException e) {
      throw e.getCause();
    } catch (JacksonException e) {
      throw damaged(file);
    }
  }

  private static void checkFormat(String file, long format) {
    if (format > FORMAT) {
      throw PermacodeException.tooNew(file, format, FORMAT);
    }
  }

  public static PermacodeException damaged(String file) {
    return PermacodeException.damaged(file + " is damaged. Restore it or remove it.");
  }
}
