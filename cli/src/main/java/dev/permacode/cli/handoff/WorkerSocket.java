package dev.permacode.cli.handoff;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.permacode.cli.support.Folders;
import java.io.Closeable;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import jdk.net.ExtendedSocketOptions;

/**
 * Where a worker's own user reaches it. The launcher looks for a name that ends in {@code .idle},
 * so a command that finds the worker busy loses no time.
 */
final class WorkerSocket implements Closeable {
  private static final Pattern NAME = Pattern.compile(".*\\.([0-9]{1,9})\\.(idle|busy)");

  private final UserPrincipal user = Files.getOwner(Path.of("/proc/self"));
  private final ServerSocketChannel server;
  private final Path idle;
  private final Path busy;

  /** Its name starts with {@code prefix}. */
  WorkerSocket(String prefix) throws IOException {
    idle = Path.of(prefix + "." + ProcessHandle.current().pid() + ".idle");
    busy = Path.of(prefix + "." + ProcessHandle.current().pid() + ".busy");
    Path folder = Folders.parentOf(idle);
    Folders.makePrivate(folder);
    deleteThoseOfKilledWorkers(folder);
    deleteNames();
    server =
        ServerSocketChannel.open(StandardProtocolFamily.UNIX)
            .bind(UnixDomainSocketAddress.of(idle));
    Files.setPosixFilePermissions(idle, PosixFilePermissions.fromString("rw-------"));
  }

  private static void deleteThoseOfKilledWorkers(Path folder) throws IOException {
    try (DirectoryStream<Path> sockets = Files.newDirectoryStream(folder)) {
      for (Path socket : sockets) {
        Matcher name = NAME.matcher(socket.toString());
        if (name.matches() && ProcessHandle.of(Long.parseLong(name.group(1))).isEmpty()) {
          Files.deleteIfExists(socket);
        }
      }
    }
  }

  /** Waits for a process of this user. Root can open any folder, and is turned away here. */
  Wire accept() throws IOException {
    while (true) {
      SocketChannel channel = server.accept();
      if (channel.getOption(ExtendedSocketOptions.SO_PEERCRED).user().equals(user)) {
        return new Wire(channel);
      }
      channel.close();
    }
  }

  void showBusy(boolean isBusy) {
    try {
      Files.move(isBusy ? idle : busy, isBusy ? busy : idle, ATOMIC_MOVE);
    } catch (IOException deleted) {
      // So commands do their own work.
    }
  }

  private void deleteNames() throws IOException {
    Files.deleteIfExists(busy);
    Files.deleteIfExists(idle);
  }

  @Override
  public void close() throws IOException {
    deleteNames();
    server.close();
  }
}
