package dev.permacode.storage.index;

import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.records.Frame;
import dev.permacode.records.IndexDirectory;
import dev.permacode.records.StoredLevel;
import dev.permacode.records.StoredRun;
import dev.permacode.storage.StoredFile;
import dev.permacode.storage.cache.Cache;
import dev.permacode.storage.cache.Priority;
import java.util.List;
import java.util.Optional;

/** Writes one {@link IndexFile}, or a scratch file, which is never finished. Not thread-safe. */
public final class IndexFileWriter implements RunOutput {

  private final Scheduler scheduler;
  private final Disk disk;
  private final DictionarySpec spec;
  private final String stem;
  private final IndexFile file;
  private final byte[] buffer = new byte[64 << 10];
  private int buffered;
  private long flushed;
  private Optional<String> lastingName = Optional.empty();
  private boolean finished;

  public IndexFileWriter(Scheduler scheduler, Cache cache, DictionarySpec spec, Priority priority) {
    this.scheduler = scheduler;
    this.disk = cache.disk();
    this.spec = spec;
    this.stem = "%s-%016x".formatted(spec.identity(), scheduler.randomLong());
    String name = stem + IndexFile.SUFFIX + StoredFile.UNFINISHED;
    try {
      this.file = new IndexFile(name, cache.createBulk(name, priority));
    } catch (RuntimeException e) {
      disk.delete(name);
      throw e;
    }
  }

  @Override
  public long newSalt() {
    return scheduler.randomLong();
  }

  @Override
  public void write(byte[] bytes, int length) {
    for (int done = 0, step; done < length; done += step) {
      step = Math.min(length - done, buffer.length - buffered);
      System.arraycopy(bytes, done, buffer, buffered, step);
      buffered += step;
      if (buffered == buffer.length) {
        flush();
      }
    }
  }

  private void flush() {
    file.bytes.write(flushed, buffer, 0, buffered);
    flushed += buffered;
    buffered = 0;
  }

  IndexFile file() {
    return file;
  }

  /** Where the next byte goes. */
  long position() {
    return flushed + buffered;
  }

  @Override
  public IndexRun endRun(StoredRun header) {
    return new IndexRun(header, file, position() - IndexRun.bytesOf(header));
  }

  @Override
  public void finish(List<IndexRun> kept) {
    if (!kept.isEmpty()) {
      List<IndexDirectory.Entry> entries =
          kept.stream().map(run -> new IndexDirectory.Entry(run.header, run.position())).toList();
      finish(entries, Optional.empty(), () -> kept.forEach(RunScan::check));
    }
  }

  void finishOutline(LevelOutline outline, Runnable check) {
    finish(List.of(), Optional.of(outline.header), check);
  }

  /** Makes what has been written readable until this is closed. */
  void endScratch() {
    flush();
    file.bytes.sync();
  }

  private void finish(
      List<IndexDirectory.Entry> entries, Optional<StoredLevel> level, Runnable check) {
    byte[] directory =
        Frame.encode(
            IndexDirectory.class, new IndexDirectory(spec.id(), spec.shards(), entries, level));
    write(directory, directory.length);
    flush();
    file.bytes.sync();
    String name = stem + IndexFile.ending(disk.modified(file.name()));
    check.run();
    lastingName = Optional.of(name);
    disk.rename(file.name(), name);
    file.noteRenamed(name);
    disk.syncDirectory();
    finished = true;
  }

  @Override
  public void close() {
    if (!finished) {
      file.close();
      disk.delete(file.name());
      // A rename can fail after it has taken effect.
      lastingName.ifPresent(disk::delete);
    }
  }
}
