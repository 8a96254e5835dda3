package dev.permacode.pipeline.counts;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.bitmap.LargeBitmap;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Such as {@code (a & b) - c}. Languages rank these operators differently, so mixing takes
 * brackets.
 */
public sealed interface SetExpression {
  /** What a set may be called. */
  String NAME = "[\\p{L}\\p{N}_]+";

  LargeBitmap evaluate(Function<String, LargeBitmap> sets);

  /** Whether it has a code that is in just those sets whose names pass the test. */
  boolean has(Predicate<String> isIn);

  Stream<String> names();

  record Named(String name) implements SetExpression {
    @Override
    public LargeBitmap evaluate(Function<String, LargeBitmap> sets) {
      return sets.apply(name);
    }

    @Override
    public boolean has(Predicate<String> isIn) {
      return isIn.test(name);
    }

    @Override
    public Stream<String> names() {
      return Stream.of(name);
    }
  }

  record Combined(SetExpression left, String operator, SetExpression right)
      implements SetExpression {
    @Override
    public LargeBitmap evaluate(Function<String, LargeBitmap> sets) {
      return switch (operator) {
        case "&" -> left.evaluate(sets).and(right.evaluate(sets));
        case "|" -> left.evaluate(sets).or(right.evaluate(sets));
        default -> left.evaluate(sets).andNot(right.evaluate(sets));
      };
    }

    @Override
    public boolean has(Predicate<String> isIn) {
      return switch (operator) {
        case "&" -> left.has(isIn) && right.has(isIn);
        case "|" -> left.has(isIn) || right.has(isIn);
        default -> left.has(isIn) && !right.has(isIn);
      };
    }

    @Override
    public Stream<String> names() {
      return Stream.concat(left.names(), right.names());
    }
  }

  static SetExpression parse(String text) {
    int mostTokens = 1000;
    Queue<String> tokens = new ArrayDeque<>();
    Pattern.compile(NAME + "|\\S").matcher(text).results().forEach(it -> tokens.add(it.group()));
    if (tokens.size() > mostTokens) {
      throw PermacodeException.invalid("it has over %,d names and signs.".formatted(mostTokens));
    }
    SetExpression whole = parseChain(tokens);
    require(tokens.isEmpty());
    return whole;
  }

  private static SetExpression parseChain(Queue<String> tokens) {
    SetExpression chain = parseOperand(tokens);
    String first = tokens.peek();
    while (!tokens.isEmpty() && "&|-".contains(tokens.element())) {
      String operator = tokens.remove();
      if (!operator.equals(first)) {
        throw PermacodeException.invalid(
            "say with brackets whether %s or %s comes first.".formatted(first, operator));
      }
      chain = new Combined(chain, operator, parseOperand(tokens));
    }
    return chain;
  }

  private static SetExpression parseOperand(Queue<String> tokens) {
    require(!tokens.isEmpty());
    String token = tokens.remove();
    if (token.equals("(")) {
      SetExpression inner = parseChain(tokens);
      require(")".equals(tokens.poll()));
      return inner;
    }
    require(token.matches(NAME));
    return new Named(token);
  }

  private static void require(boolean wellFormed) {
    if (!wellFormed) {
      throw PermacodeException.invalid(
          "write sets' names with &, |, - and brackets, as in '(a & b) - c'.");
    }
  }
}
