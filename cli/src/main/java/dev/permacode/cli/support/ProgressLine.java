package dev.permacode.cli.support;

import dev.permacode.pipeline.support.StepListener;
import java.util.Timer;
import java.util.TimerTask;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One line on standard error that says how far a command has got. It shows only on a terminal. */
public final class ProgressLine implements StepListener, AutoCloseable {
  private static final String CLEAR_LINE = "\r\033[K";
  private static final long EVERY_MILLIS = 200;

  private final Caller caller = Invocation.current().caller();
  private final long startNanos = System.nanoTime();
  private final @Nullable Timer timer;
  private @Nullable Supplier<String> step;

  public ProgressLine() {
    timer = caller.hasTerminal() ? new Timer("progress", true) : null;
    if (timer != null) {
      TimerTask redraw =
          new TimerTask() {
            @Override
            public void run() {
              draw();
            }
          };
      timer.schedule(redraw, EVERY_MILLIS, EVERY_MILLIS);
    }
  }

  @Override
  public synchronized void show(String label) {
    step = () -> label;
    draw();
  }

  @Override
  public synchronized void show(String label, LongSupplier done, long total) {
    step = () -> label + " " + (total == 0 ? 100 : 100 * done.getAsLong() / total) + "%";
    draw();
  }

  private synchronized void draw() {
    if (timer != null && step != null) {
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      caller.messages().print(CLEAR_LINE + "%s (%.1f s)".formatted(step.get(), seconds));
    }
  }

  /** Wipes the line, until the next step is shown. */
  public synchronized void hide() {
    if (timer != null && step != null) {
      caller.messages().print(CLEAR_LINE);
    }
    step = null;
  }

  @Override
  public void close() {
    hide();
    if (timer != null) {
      timer.cancel();
    }
  }
}
