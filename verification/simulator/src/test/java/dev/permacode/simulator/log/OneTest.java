package dev.permacode.simulator.log;

import dev.permacode.simulator.world.Violation;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;

/**
 * Runs one test in a JVM that has a planted bug: {@code log CLASS METHOD} for one of this package,
 * and {@code test CLASS METHOD} for one of the package above.
 */
public final class OneTest {
  private OneTest() {}

  public static void main(String[] args) throws ReflectiveOperationException {
    String within = "dev.permacode.simulator." + (args[0].equals("log") ? "log." : "");
    Class<?> type = Class.forName(within + args[1]);
    Constructor<?> constructor = type.getDeclaredConstructor();
    Method test = type.getDeclaredMethod(args[2]);
    constructor.setAccessible(true);
    test.setAccessible(true);
    try {
      test.invoke(constructor.newInstance());
    } catch (InvocationTargetException failed) {
      // A parallel stream throws a copy of the failure, which has no message.
      Throwable caught = failed;
      while (caught.getMessage() == null) {
        caught = caught.getCause();
      }
      if (!(caught instanceof AssertionError || caught instanceof Violation)) {
        throw failed;
      }
      System.out.println("seed of " + args[2] + " fails " + caught.getMessage().replace('\n', ' '));
    }
    System.exit(0);
  }
}
