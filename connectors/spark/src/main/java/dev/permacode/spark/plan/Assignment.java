package dev.permacode.spark.plan;

import dev.permacode.core.PermacodeException;
import java.util.List;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;

/** The code that a load will give a value. Only an {@link AssigningWrite} can work it out. */
public final class Assignment extends PlannedCall {
  public static final String FUNCTION = "permacode_assign";

  private static final long serialVersionUID = 1L;

  private final String dictionary;

  public Assignment(Expression child, String dictionary) {
    super(child);
    this.dictionary = dictionary;
  }

  static PermacodeException misplaced() {
    return PermacodeException.invalid(
        FUNCTION
            + " gives out codes for good, so it must be a whole column of the SELECT that an INSERT or a CREATE TABLE writes."
            + " Put any CASE in its argument, and any GROUP BY, LIMIT or UNION in a subquery beneath it."
            + " To read codes, use permacode_encode or permacode_find.");
  }

  String dictionary() {
    return dictionary;
  }

  @Override
  Assignment over(Expression newChild) {
    return new Assignment(newChild, dictionary);
  }

  @Override
  PermacodeException notPlanned() {
    return misplaced();
  }

  @Override
  public DataType dataType() {
    return DataTypes.LongType;
  }

  @Override
  public String prettyName() {
    return FUNCTION;
  }

  @Override
  public List<Object> parts() {
    return List.of(child(), dictionary);
  }
}
