package dev.permacode.simulator.log;

import java.lang.reflect.InvocationTargetException;

/** Runs one of this package's tests in a JVM that has a planted bug: {@code log CLASS METHOD}. */
public final class OneTest {
  private OneTest() {}

  public static void main(String[] args) throws ReflectiveOperationException {
    Class<?> type = Class.forName(OneTest.class.getPackageName() + "." + args[1]);
    try {
      type.getDeclaredMethod(args[2]).invoke(type.getDeclaredConstructor().newInstance());
    } catch (InvocationTargetException failed) {
      // A parallel stream throws a copy of the failure, which has no message.
      Throwable caught = failed;
      while (caught.getMessage() == null) {
        caught = caught.getCause();
      }
      if (!(caught instanceof AssertionError)) {
        throw failed;
      }
      System.out.println("seed of " + args[2] + " fails " + caught.getMessage().replace('\n', ' '));
    }
    System.exit(0);
  }
}
