package dev.permacode.formats;

import dev.permacode.core.env.SystemScheduler;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Where a file is written.
 *
 * @param out is left open
 * @param mark says whose codes the file's new codes are, where its format has room for that
 */
public record Destination(OutputStream out, SpareCores cores, @Nullable String mark) {
  /** For a file that is written alone, and has no mark. */
  public Destination(OutputStream out) {
    this(out, new SpareCores(new SystemScheduler(), Runtime.getRuntime().maxMemory()), null);
  }
}
