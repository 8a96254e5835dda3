package dev.permacode.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.channels.Channels;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is stored under a draft's name: all that any process needs to complete or abort its upload.
 *
 * @param target the key that is being uploaded to
 * @param etags of the parts, or none while they are still being sent
 */
record Ticket(String target, String upload, List<String> etags) {
  private static final String HEADING = "permacode-upload-1";
  private static final int MOST_BYTES = 2 << 20;

  void write(S3Location draft) throws IOException {
    String text =
        Stream.concat(Stream.of(HEADING, draft.toString(), target, upload), etags.stream())
            .map(field -> URLEncoder.encode(field, UTF_8) + "\n")
            .collect(Collectors.joining());
    draft.bucket.put(draft.key, text.getBytes(UTF_8));
  }

  /** Null if there is none, or it was copied here: its upload is then another folder's. */
  static @Nullable Ticket read(S3Location draft) throws IOException {
    String text;
    try (InputStream in = Channels.newInputStream(draft.open())) {
      text = new String(in.readNBytes(MOST_BYTES), UTF_8);
    } catch (NoSuchFileException usedUp) {
      return null;
    }
    if (!text.startsWith(HEADING + "\n" + URLEncoder.encode(draft.toString(), UTF_8) + "\n")) {
      return null;
    }
    List<String> fields = text.lines().map(line -> URLDecoder.decode(line, UTF_8)).toList();
    return new Ticket(fields.get(2), fields.get(3), fields.subList(4, fields.size()));
  }
}
