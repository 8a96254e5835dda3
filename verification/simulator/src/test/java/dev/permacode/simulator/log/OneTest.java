package dev.permacode.simulator.log;

import dev.permacode.simulator.world.Violation;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.AnnotationSupport;
import org.junit.platform.commons.support.HierarchyTraversalMode;

/**
 * Runs one test in a JVM that has a planted bug: {@code log CLASS METHOD} for one of this package,
 * and {@code test CLASS METHOD} for one of the package above.
 */
public final class OneTest {
  private OneTest() {}

  /** As JUnit would, as far as these tests need it. */
  public static void run(Path temporary, String... args)
      throws ReflectiveOperationException, IOException {
    String within = "dev.permacode.simulator." + (args[0].equals("log") ? "log." : "");
    Class<?> type = Class.forName(within + args[1]);
    Constructor<?> constructor = type.getDeclaredConstructors()[0];
    constructor.setAccessible(true);
    // A class that takes a seed gets the first.
    Object instance =
        constructor.getParameterCount() == 0
            ? constructor.newInstance()
            : constructor.newInstance(1);
    for (Field field : AnnotationSupport.findAnnotatedFields(type, TempDir.class)) {
      field.setAccessible(true);
      field.set(instance, Files.createTempDirectory(temporary, field.getName()));
    }
    List<Method> steps =
        new ArrayList<>(
            AnnotationSupport.findAnnotatedMethods(
                type, BeforeEach.class, HierarchyTraversalMode.TOP_DOWN));
    steps.add(type.getDeclaredMethod(args[2]));
    for (Method step : steps) {
      step.setAccessible(true);
      step.invoke(instance);
    }
  }

  public static void main(String[] args) throws ReflectiveOperationException, IOException {
    try {
      run(Files.createDirectories(Path.of("target", "planted")), args);
    } catch (InvocationTargetException failed) {
      // A parallel stream throws a copy of the failure, which has no message.
      Throwable caught = failed;
      while (caught.getMessage() == null && caught.getCause() != null) {
        caught = caught.getCause();
      }
      if (!(caught instanceof AssertionError || caught instanceof Violation)) {
        throw failed;
      }
      String message = String.valueOf(caught.getMessage());
      System.out.println("seed of " + args[2] + " fails " + message.replace('\n', ' '));
    }
    System.exit(0);
  }
}
