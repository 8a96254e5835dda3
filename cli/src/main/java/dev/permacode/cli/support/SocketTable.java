package dev.permacode.cli.support;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Reads through all of the machine's sockets, for sandboxes that have no {@link SocketDiag}. */
final class SocketTable implements OwnUserAndRoot.Owners {
  private static final int LOCAL = 1;
  private static final int REMOTE = 2;
  private static final int USER = 7;
  private static final int INODE = 9;

  /** How an IPv6 socket spells the start of an IPv4 address. */
  private static final String MAPPED = hex(new byte[] {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, -1, -1});

  /** The list skips a line now and then while sockets come and go. */
  private static final int READINGS = 3;

  @Override
  public OptionalLong of(InetSocketAddress port, InetSocketAddress caller) {
    String local = hex(caller);
    String remote = hex(port);
    for (int reading = 0; reading < READINGS; reading++) {
      for (String table : new String[] {"/proc/net/tcp6", "/proc/net/tcp"}) {
        OptionalLong user = find(Path.of(table), local, remote);
        if (user.isPresent()) {
          return user;
        }
      }
    }
    return OptionalLong.empty();
  }

  private static OptionalLong find(Path table, String local, String remote) {
    try (Stream<String> lines = Files.lines(table)) {
      return lines
          .filter(line -> line.contains(local))
          .map(line -> line.strip().split(" +"))
          .filter(row -> is(row[LOCAL], local) && is(row[REMOTE], remote))
          .filter(row -> !row[INODE].equals("0"))
          .mapToLong(row -> Long.parseLong(row[USER]))
          .findFirst();
    } catch (IOException | UncheckedIOException noSuchTable) {
      return OptionalLong.empty();
    }
  }

  private static boolean is(String cell, String address) {
    return cell.equals(address) || cell.equals(MAPPED + address);
  }

  private static String hex(InetSocketAddress address) {
    return "%s:%04X".formatted(hex(address.getAddress().getAddress()), address.getPort());
  }

  private static String hex(byte[] address) {
    StringBuilder text = new StringBuilder();
    for (ByteBuffer words = ByteBuffer.wrap(address).order(ByteOrder.nativeOrder());
        words.hasRemaining(); ) {
      text.append("%08X".formatted(words.getInt()));
    }
    return text.toString();
  }
}
