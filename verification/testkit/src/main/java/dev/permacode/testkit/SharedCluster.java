package dev.permacode.testkit;

import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;

/** Hands out one cluster of three nodes to all the tests that do it no harm. */
public final class SharedCluster extends TypeBasedParameterResolver<TestCluster> {
  @Override
  public TestCluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
    return context
        .getRoot()
        .getStore(Namespace.GLOBAL)
        .computeIfAbsent(TestCluster.class, key -> start(), TestCluster.class);
  }

  private static TestCluster start() {
    try {
      return TestCluster.of(3, "--abandon-after", "2m");
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }
}
