package dev.permacode.core.env;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A real folder. Its files hold users' values, so only their owner can read them. */
public class LocalDisk implements Disk {
  /** The JDK keeps, for each thread, a native buffer as large as its largest transfer. */
  private static final int TRANSFER_BYTES = 256 << 10;

  /** An operation that takes this long is logged, since it may explain a slow load. */
  private static final long SLOW_MILLIS = 500;

  protected final Path folder;

  public LocalDisk(Path folder) {
    this.folder = folder;
  }

  /** Makes the folder, if it is not there. */
  public static Disk forState(Path folder) {
    try {
      return new LocalDisk(Files.createDirectories(folder));
    } catch (IOException e) {
      throw new PermacodeException(
          PermacodeException.Kind.INVALID,
          "The state folder " + folder + " can't be made: " + e,
          e);
    }
  }

  @Override
  public List<String> list() {
    return io(
        () -> {
          try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
          }
        });
  }

  @Override
  public File create(String name) {
    return new ChannelFile(
        io(
            () ->
                FileChannel.open(
                    folder.resolve(name),
                    Set.of(CREATE_NEW, READ, WRITE),
                    PosixFilePermissions.asFileAttribute(
                        PosixFilePermissions.fromString("rw-------")))));
  }

  @Override
  public File open(String name) {
    return new ChannelFile(io(() -> FileChannel.open(folder.resolve(name))));
  }

  @Override
  public OptionalLong size(String name) {
    try {
      return OptionalLong.of(Files.size(folder.resolve(name)));
    } catch (NoSuchFileException e) {
      return OptionalLong.empty();
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public long modified(String name) {
    return io(() -> Files.getLastModifiedTime(folder.resolve(name)).to(TimeUnit.NANOSECONDS));
  }

  @Override
  public long born(String name) {
    return io(
        () -> {
          Path file = folder.resolve(name);
          BasicFileAttributes times = Files.readAttributes(file, BasicFileAttributes.class);
          FileTime birth = times.creationTime();
          return birth.equals(times.lastModifiedTime()) && followsChanges(file, birth)
              ? 0
              : birth.to(TimeUnit.NANOSECONDS);
        });
  }

  @Override
  public boolean wasBornAt(String name, long time) {
    return io(
        () ->
            Files.readAttributes(folder.resolve(name), BasicFileAttributes.class)
                    .creationTime()
                    .to(TimeUnit.NANOSECONDS)
                == time);
  }

  /** Where a file system keeps no time of birth, Java gives that of the last change instead. */
  private static boolean followsChanges(Path file, FileTime both) {
    try {
      Files.setLastModifiedTime(file, FileTime.from(both.toInstant().plusSeconds(2)));
      FileTime after = Files.readAttributes(file, BasicFileAttributes.class).creationTime();
      Files.setLastModifiedTime(file, both);
      return !after.equals(both);
    } catch (IOException cannotTell) {
      return true;
    }
  }

  @Override
  public void rename(String from, String to) {
    run(() -> Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void delete(String name) {
    run(() -> Files.deleteIfExists(folder.resolve(name)));
  }

  @Override
  public void syncDirectory() {
    run(
        () -> {
          try (FileChannel directory = FileChannel.open(folder)) {
            directory.force(true);
          }
        });
  }

  @Override
  public long freeBytes() {
    return folder.toFile().getUsableSpace();
  }

  /** File operations that give a value. */
  public interface Operation<T> {
    T run() throws IOException;
  }

  /** File operations that give nothing. */
  public interface Action {
    void run() throws IOException;
  }

  public final void run(Action action) {
    try {
      action.run();
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** Runs an operation on this folder, and puts its failure in the terms of {@link Disk}. */
  public final <T> T io(Operation<T> operation) {
    long start = System.nanoTime();
    try {
      return operation.run();
    } catch (IOException e) {
      throw failure(e);
    } finally {
      long millis = (System.nanoTime() - start) / 1_000_000;
      if (millis >= SLOW_MILLIS) {
        System.getLogger(LocalDisk.class.getName())
            .log(
                Level.INFO,
                "One operation on the disk that holds " + folder + " took " + millis + " ms.");
      }
    }
  }

  private PermacodeException failure(IOException cause) {
    // Java reports ENOSPC and EDQUOT only as text.
    String text = String.valueOf(cause.getMessage());
    return text.contains("No space left") || text.contains("quota exceeded")
        ? new PermacodeException(
            Kind.DISK_FULL, "The disk that holds " + folder + " is full. Free some space.", cause)
        : new PermacodeException(Kind.UNAVAILABLE, "Can't use " + folder + ": " + cause, cause);
  }

  private final class ChannelFile implements File {
    private final FileChannel channel;

    ChannelFile(FileChannel channel) {
      this.channel = channel;
    }

    @Override
    public long size() {
      return io(channel::size);
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
      try {
        for (int done = 0; done < length; ) {
          int read = channel.read(slice(into, offset + done, length - done), position + done);
          if (read < 0) {
            throw PermacodeException.damaged("A file in " + folder + " is cut short.");
          }
          done += read;
        }
      } catch (ClosedChannelException e) {
        throw failure(e);
      } catch (IOException e) {
        throw new PermacodeException(Kind.DAMAGED, "Can't read in " + folder + ": " + e, e);
      }
    }

    @Override
    public void write(long position, byte[] from, int offset, int length) {
      run(
          () -> {
            for (int done = 0; done < length; ) {
              done += channel.write(slice(from, offset + done, length - done), position + done);
            }
          });
    }

    private static ByteBuffer slice(byte[] bytes, int offset, int length) {
      return ByteBuffer.wrap(bytes, offset, Math.min(length, TRANSFER_BYTES));
    }

    @Override
    public void sync() {
      run(() -> channel.force(false));
    }

    @Override
    public void close() {
      run(channel::close);
    }
  }
}
