package dev.permacode.simulator.world;

import dev.permacode.core.PermacodeException;
import java.text.MessageFormat;
import java.util.ResourceBundle;
import org.jspecify.annotations.Nullable;

/** Puts what the product logs into the trace. A bug that it caught and logged fails the run. */
public final class TraceLoggerFinder extends System.LoggerFinder {
  @Override
  public System.Logger getLogger(String name, Module module) {
    return new System.Logger() {
      @Override
      public String getName() {
        return name;
      }

      @Override
      public boolean isLoggable(Level level) {
        return World.RUNNING.get() != null;
      }

      @Override
      public void log(
          Level level, @Nullable ResourceBundle bundle, String text, @Nullable Throwable thrown) {
        World world = World.RUNNING.get();
        if (world == null || world.currentProcess == null || !world.currentProcess.isAlive()) {
          return;
        }
        world.log(world.currentProcess.name(), () -> thrown == null ? text : text + ": " + thrown);
        if ((level == Level.ERROR && !world.loggedErrorsAllowed)
            || (thrown != null && !(thrown instanceof PermacodeException))) {
          world.fail(new Violation("No error is logged", text, thrown));
        }
      }

      @Override
      public void log(
          Level level, @Nullable ResourceBundle bundle, String text, Object @Nullable ... values) {
        boolean plain = values == null || values.length == 0;
        log(level, bundle, plain ? text : MessageFormat.format(text, values), (Throwable) null);
      }
    };
  }
}
