package dev.permacode.bench.lab;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Named measurements, in the order they were added. A name ends in its unit. */
public final class Figures {
  public static final String WALL = "wall_s";
  public static final String CORE = "core_s";

  private final Map<String, Double> values = new LinkedHashMap<>();

  public Figures with(String name, double value) {
    values.put(name, value);
    return this;
  }

  public Figures with(Figures more) {
    values.putAll(more.values);
    return this;
  }

  public double get(String name) {
    return Objects.requireNonNull(values.get(name), name);
  }

  /** Each figure's own median, so the phases need not add up to the wall time. */
  public static Figures median(List<Figures> runs) {
    return each(runs, sorted -> (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2);
  }

  /** Each figure's own maximum. */
  public static Figures worst(List<Figures> runs) {
    return each(runs, sorted -> sorted[sorted.length - 1]);
  }

  private static Figures each(List<Figures> runs, ToDoubleFunction<double[]> ofSorted) {
    Figures result = new Figures();
    for (String name : runs.getFirst().values.keySet()) {
      double[] sorted =
          runs.stream()
              .filter(run -> run.values.containsKey(name))
              .mapToDouble(run -> run.get(name))
              .sorted()
              .toArray();
      result.with(name, ofSorted.applyAsDouble(sorted));
    }
    return result;
  }

  public Map<String, Double> asMap() {
    return values;
  }

  @Override
  public String toString() {
    return values.entrySet().stream()
        .map(entry -> entry.getKey() + "=" + show(entry.getValue()))
        .collect(Collectors.joining(" "));
  }

  /** Three significant digits, and every digit before the point. */
  public static String show(double value) {
    return Math.abs(value) >= 100
        ? Long.toString(Math.round(value))
        : new BigDecimal(value, new MathContext(3)).stripTrailingZeros().toPlainString();
  }
}
