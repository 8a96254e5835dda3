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
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import jdk.net.ExtendedSocketOptions;

/**
 * Where a worker's own user reaches it. Beside the socket is a file whose name ends in {@code
 * .idle} or {@code .busy}, so a command that finds the worker busy loses no time. The launcher
 * leaves an <em>offer</em> there too: an empty file that names its process.
 */
final class WorkerSocket implements Closeable {
  private static final Pattern NAME =
      Pattern.compile(".*\\.([0-9]{1,9})\\.(socket|idle|busy|offer-[0-9]+)");

  private final UserPrincipal user = Files.getOwner(Path.of("/proc/self"));
  private final ServerSocketChannel server;
  private final String stem;
  private final Path address;
  private final Path idle;
  private final Path busy;

  /** Its name starts with {@code prefix}. */
  WorkerSocket(String prefix) throws IOException {
    stem = prefix + "." + ProcessHandle.current().pid();
    address = Path.of(stem + ".socket");
    idle = Path.of(stem + ".idle");
    busy = Path.of(stem + ".busy");
    Path folder = Folders.parentOf(idle);
    Folders.makePrivate(folder);
    deleteThoseOfKilledWorkers(folder);
    deleteNames();
    server =
        ServerSocketChannel.open(StandardProtocolFamily.UNIX)
            .bind(UnixDomainSocketAddress.of(address));
    Files.setPosixFilePermissions(address, PosixFilePermissions.fromString("rw-------"));
    Files.createFile(idle);
  }

  Path offerOf(String pid) {
    return Path.of(stem + ".offer-" + pid);
  }

  /** Tells of each offer's process as soon as it is made. It returns if the folder is deleted. */
  void watchOffers(Consumer<String> offered) throws IOException, InterruptedException {
    Path folder = Folders.parentOf(address);
    String start = offerOf("").getFileName().toString();
    try (WatchService watcher = folder.getFileSystem().newWatchService()) {
      for (WatchKey key = folder.register(watcher, StandardWatchEventKinds.ENTRY_CREATE);
          key.reset(); ) {
        for (WatchEvent<?> event : watcher.take().pollEvents()) {
          String name = String.valueOf(event.context());
          if (name.startsWith(start)) {
            offered.accept(name.substring(start.length()));
          }
        }
      }
    }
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

  /** Launchers no longer find it, but a front that is on its way does. */
  void hide() throws IOException {
    Files.deleteIfExists(busy);
    Files.deleteIfExists(idle);
  }

  private void deleteNames() throws IOException {
    hide();
    Files.deleteIfExists(address);
  }

  @Override
  public void close() throws IOException {
    deleteNames();
    server.close();
  }
}
