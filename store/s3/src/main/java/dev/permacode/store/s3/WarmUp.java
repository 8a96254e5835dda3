package dev.permacode.store.s3;

import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.util.Objects;

/**
 * Makes each kind of request that a load does, until the JVM has compiled them. An hourly job alone
 * would take days to. See journal/s3.md.
 */
final class WarmUp {
  private static final int ROUNDS = 150;
  private static final int FILE_BYTES = 32 << 10;

  /** Every so often, a file is large enough to be read in pieces. */
  private static final int ROUNDS_PER_LARGE_FILE = 50;

  private WarmUp() {}

  static void runIn(Location folder) throws IOException {
    Location file = folder.resolve("file");
    Location draft = folder.resolve("drafts/file");
    Location note = folder.resolve("notes/note");
    for (int round = 0; round < ROUNDS; round++) {
      byte[] bytes = new byte[round % ROUNDS_PER_LARGE_FILE == 0 ? 64 * FILE_BYTES : FILE_BYTES];
      var _ = note.create(Audience.EVERYONE, new byte[0]);
      file.draft(draft, Audience.EVERYONE, true, out -> out.write(bytes));
      file.publish(draft);
      var _ = folder.list("");
      try (InputStream in =
          Channels.newInputStream(file.open(Objects.requireNonNull(file.status())))) {
        in.transferTo(OutputStream.nullOutputStream());
      }
      note.delete();
      var _ = note.status();
    }
  }
}
