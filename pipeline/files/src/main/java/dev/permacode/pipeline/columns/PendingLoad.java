package dev.permacode.pipeline.columns;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.values.ValueKind;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A load that begins when it is first needed. That is once its files are open, unless one of them
 * needs its kind or is refused before.
 */
public final class PendingLoad implements AutoCloseable {
  private final Parallel.Pending<Dictionary> dictionary;
  private final LoadOptions options;
  private @Nullable Load load;

  public PendingLoad(Parallel.Pending<Dictionary> dictionary, LoadOptions options) {
    this.dictionary = dictionary;
    this.options = options;
  }

  public synchronized Load get() throws IOException, InterruptedException {
    if (load == null) {
      load = dictionary.get().begin(options);
    }
    return load;
  }

  /** It begins the load, so that the answer is by the load's own rule. */
  public ValueKind kind() {
    Parallel.Pending<Load> begun = this::get;
    return begun.getUnchecked().rule().kind();
  }

  /**
   * Runs a step that may refuse the input, or its place in the output. That ends the load for all
   * of its parts.
   */
  public <T> T takingInput(Parallel.Pending<T> step) throws IOException, InterruptedException {
    try {
      return step.get();
    } catch (PermacodeException failure) {
      if (failure.kind() == PermacodeException.Kind.INVALID && options.parts() > 1) {
        try {
          get().refuse(failure.getMessage());
        } catch (PermacodeException othersWillTimeOut) {
          failure.addSuppressed(othersWillTimeOut);
        }
      }
      throw failure;
    }
  }

  @Override
  public synchronized void close() {
    if (load != null) {
      load.close();
    }
  }
}
