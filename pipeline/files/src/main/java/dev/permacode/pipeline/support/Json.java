package dev.permacode.pipeline.support;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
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

  /**
   * Of the files that commands leave for later ones, other than outputs. See
   * docs/storage-format.md.
   */
  private static final int FORMAT = 1;

  private record Stored(int format, @JsonUnwrapped Object content) {}

  private record Header(Optional<Long> format) {}

  private Json() {}

  /** Does now the reflection that storing the type will need. */
  public static void prepare(Class<?> type) {
    var _ = MAPPER.writerFor(type);
    var _ = MAPPER.writerFor(Stored.class);
  }

  public static String of(Object value) {
    return MAPPER.writeValueAsString(value);
  }

  /** The text of a file for {@link #read}: the record, and the format's version. */
  public static String stored(Object value) {
    return stored(FORMAT, value);
  }

  public static String stored(int format, Object value) {
    return of(new Stored(format, value));
  }

  public static <T> T read(Path file, Class<T> type) throws IOException {
    return parse(file.toString(), Files.readAllBytes(file), FORMAT, type);
  }

  public static <T> T parse(String file, byte[] text, int newestFormat, Class<T> type) {
    try {
      // In two passes, as a tree of a large manifest would take several times its memory.
      Header header = MAPPER.readValue(text, Header.class);
      if (header == null) {
        throw damaged(file);
      }
      long format = header.format.orElse(0L);
      if (format > newestFormat) {
        throw PermacodeException.tooNew(file, format, newestFormat);
      }
      return MAPPER.readValue(text, type);
    } catch (JacksonException e) {
      throw damaged(file);
    }
  }

  public static PermacodeException damaged(String file) {
    return PermacodeException.damaged(file + " is damaged. Restore it or remove it.");
  }
}
