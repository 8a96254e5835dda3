package dev.permacode.core.values;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.permacode.core.Sha256;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How some ids are spelled, which only a reader who has the id can learn. Each entry is its text
 * behind a few zeros, masked by a digest of the id's standard text. They are stored.
 */
public final class LockedIds {
  private static final int TAG_BYTES = 12;

  private final Map<ByteBuffer, byte[]> byTag = new HashMap<>();

  public LockedIds(List<String> entries) {
    for (String entry : entries) {
      byte[] bytes = Base64.getDecoder().decode(entry);
      byTag.put(ByteBuffer.wrap(bytes, 0, TAG_BYTES), bytes);
    }
  }

  /** Both have a character for each byte. */
  public static String lock(String id, String text) {
    return Base64.getEncoder()
        .encodeToString(masked(id, ("\0".repeat(TAG_BYTES) + text).getBytes(ISO_8859_1)));
  }

  public @Nullable String textOf(String id) {
    byte[] entry = byTag.get(ByteBuffer.wrap(masked(id, new byte[TAG_BYTES])));
    return entry == null ? null : new String(masked(id, entry), ISO_8859_1).substring(TAG_BYTES);
  }

  public boolean hasTextOfLength(int length) {
    return byTag.values().stream().anyMatch(entry -> entry.length == TAG_BYTES + length);
  }

  private static byte[] masked(String id, byte[] bytes) {
    byte[] masked = bytes.clone();
    for (int at = 0; at < masked.length; ) {
      byte[] mask = digestOf(at + ":" + id);
      for (int i = 0; i < mask.length && at < masked.length; i++) {
        masked[at++] ^= mask[i];
      }
    }
    return masked;
  }

  private static byte[] digestOf(String text) {
    return Sha256.start().digest(text.getBytes(ISO_8859_1));
  }
}
