package dev.permacode.storage.index;

import dev.permacode.core.env.Scheduler;
import dev.permacode.records.StoredRun;
import java.io.ByteArrayOutputStream;
import java.util.List;

/** Where new runs go, one after another. Closing it before they are finished removes them. */
public interface RunOutput extends AutoCloseable {

  long newSalt();

  void write(byte[] bytes, int length);

  /** Fills the last page with zeros. */
  default void writePadded(byte[] bytes) {
    write(bytes, bytes.length);
    write(new byte[RunPage.BYTES], -bytes.length & (RunPage.BYTES - 1));
  }

  /** The run that has just been written. It can't be read yet. */
  IndexRun endRun(StoredRun header);

  /** Makes these of its runs usable, once each has been read back against its sum (R4). */
  void finish(List<IndexRun> kept);

  @Override
  void close();

  static RunOutput onHeap(Scheduler scheduler) {
    ByteArrayOutputStream current = new ByteArrayOutputStream();
    return new RunOutput() {
      @Override
      public long newSalt() {
        return scheduler.randomLong();
      }

      @Override
      public void write(byte[] bytes, int length) {
        current.write(bytes, 0, length);
      }

      @Override
      public IndexRun endRun(StoredRun header) {
        IndexRun run = new IndexRun(header, current.toByteArray());
        current.reset();
        return run;
      }

      @Override
      public void finish(List<IndexRun> kept) {
        kept.forEach(RunScan::check);
      }

      @Override
      public void close() {}
    };
  }
}
