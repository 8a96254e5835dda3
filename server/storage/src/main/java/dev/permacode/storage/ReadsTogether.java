package dev.permacode.storage;

import dev.permacode.core.env.Disk;
import dev.permacode.storage.BlockPool.Block;
import java.lang.System.Logger.Level;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * A {@link DirectDisk}'s way to do several reads at once. It only saves time: a read that fails
 * here, or that the kernel won't take, is done again in the ordinary way.
 */
final class ReadsTogether {
  private static final System.Logger LOG = System.getLogger(ReadsTogether.class.getName());

  /** A read that the kernel has, and where in the block its bytes will be. */
  private record Started(int index, DirectReader file, long at, int skipped) {}

  private final BlockPool pool;
  private final Queue<KernelReads> idle = new ConcurrentLinkedQueue<>();
  private volatile boolean refused;

  ReadsTogether(BlockPool pool) {
    this.pool = pool;
  }

  int most() {
    return refused ? 1 : KernelReads.MOST;
  }

  /** Returns which of the reads it has done. */
  boolean[] attempt(List<Disk.Read> reads) {
    boolean[] done = new boolean[reads.size()];
    KernelReads kernel = take().orElse(null);
    if (kernel != null) {
      Block block = pool.take();
      attempt(reads, kernel, MemorySegment.ofBuffer(block.memory()), done);
      pool.release(block);
      idle.add(kernel);
    }
    return done;
  }

  private Optional<KernelReads> take() {
    Optional<KernelReads> kernel =
        refused ? Optional.empty() : Optional.ofNullable(idle.poll()).or(KernelReads::create);
    if (kernel.isEmpty() && !refused) {
      refused = true;
      LOG.log(
          Level.INFO,
          "The kernel refuses asynchronous reads, so each read of the disk takes a thread and more processor time. Allow io_setup, io_submit and io_getevents, or raise fs.aio-max-nr.");
    }
    return kernel;
  }

  private void attempt(
      List<Disk.Read> reads, KernelReads kernel, MemorySegment block, boolean[] done) {
    List<Started> started = new ArrayList<>(reads.size());
    long[] lengths;
    try {
      long used = 0;
      for (int i = 0; i < reads.size() && started.size() < KernelReads.MOST; i++) {
        Disk.Read read = reads.get(i);
        int skipped = (int) read.position() & (pool.alignment - 1);
        int length = (skipped + read.length() + pool.alignment - 1) & -pool.alignment;
        if (used + length <= block.byteSize() && read.file() instanceof DirectReader file) {
          int descriptor = file.borrowDescriptor();
          started.add(new Started(i, file, used, skipped));
          kernel.add(descriptor, read.position() - skipped, block.asSlice(used, length));
          used += length;
        }
      }
      lengths = kernel.run();
    } finally {
      started.forEach(each -> each.file.returnDescriptor());
    }
    for (int i = 0; i < lengths.length; i++) {
      Started each = started.get(i);
      Disk.Read read = reads.get(each.index);
      if (lengths[i] >= each.skipped + read.length()) {
        long start = each.at + each.skipped;
        read.fillFrom(
            (from, into, at, length) ->
                MemorySegment.copy(block, ValueLayout.JAVA_BYTE, start + from, into, at, length));
        done[each.index] = true;
      }
    }
  }
}
