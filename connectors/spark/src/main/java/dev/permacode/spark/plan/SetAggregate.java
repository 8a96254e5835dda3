package dev.permacode.spark.plan;

import dev.permacode.sql.RunningSet;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.util.List;
import java.util.Locale;
import org.apache.commons.lang3.SerializationUtils;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.expressions.UserDefinedExpression;
import org.apache.spark.sql.catalyst.expressions.aggregate.ImperativeAggregate;
import org.apache.spark.sql.catalyst.expressions.aggregate.TypedImperativeAggregate;
import org.apache.spark.sql.catalyst.expressions.codegen.UnsafeRowWriter;
import org.apache.spark.sql.catalyst.trees.TreeNode;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.jspecify.annotations.Nullable;
import scala.Option;
import scala.collection.immutable.Seq;

/**
 * Makes one bitmap of a column of codes, or of bitmaps. It passes over nulls. It is no {@code
 * udaf}, since Spark takes those to be null over no rows.
 */
public final class SetAggregate extends TypedImperativeAggregate<RunningSet>
    implements CaseClass, UserDefinedExpression {
  private static final long serialVersionUID = 1L;

  /** Codes are longs, and bitmaps binary. */
  public enum Kind {
    BITMAP,
    UNION,
    INTERSECT;

    public String function() {
      return "permacode_" + name().toLowerCase(Locale.ROOT) + "_agg";
    }
  }

  private final Expression child;
  private final Kind kind;
  private final long dictionary;
  private final int mutableOffset;
  private final int inputOffset;

  /** {@code dictionary} is the tag that a bitmap of codes gets. */
  public SetAggregate(
      Expression child, Kind kind, long dictionary, int mutableOffset, int inputOffset) {
    this.child = child;
    this.kind = kind;
    this.dictionary = dictionary;
    this.mutableOffset = mutableOffset;
    this.inputOffset = inputOffset;
  }

  SetAggregate ofDictionary(long tag) {
    return kind == Kind.BITMAP
        ? new SetAggregate(child, kind, tag, mutableOffset, inputOffset)
        : this;
  }

  @Override
  public RunningSet createAggregationBuffer() {
    return new RunningSet(kind == Kind.INTERSECT, dictionary);
  }

  @Override
  public RunningSet update(RunningSet set, InternalRow row) {
    Object cell = child.eval(row);
    if (cell instanceof Long code) {
      set.addCode(code);
    } else if (cell != null) {
      set.addBitmap((byte[]) cell);
    }
    return set;
  }

  @Override
  public RunningSet merge(RunningSet set, RunningSet other) {
    set.merge(other);
    return set;
  }

  @Override
  public @Nullable Object eval(RunningSet set) {
    return set.toBitmap();
  }

  /** Spark uses it where it has rewritten a subquery or a distinct count, and finds no rows. */
  @Override
  public Option<Literal> defaultResult() {
    return Option.apply(eval(createAggregationBuffer()))
        .map(empty -> Literal.create(empty, dataType()));
  }

  /** In a row, as a {@code udaf} has it, since streams keep it in their checkpoints. */
  @Override
  public byte[] serialize(RunningSet set) {
    UnsafeRowWriter row = new UnsafeRowWriter(1);
    row.resetRowWriter();
    row.write(0, SerializationUtils.serialize(set));
    return row.getRow().getBytes();
  }

  @Override
  public RunningSet deserialize(byte[] bytes) {
    UnsafeRow row = new UnsafeRow(1);
    row.pointTo(bytes, bytes.length);
    // A library's stream would look for the class in Spark's loader.
    try (var objects = new ObjectInputStream(new ByteArrayInputStream(row.getBinary(0)))) {
      return (RunningSet) objects.readObject();
    } catch (IOException | ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public int mutableAggBufferOffset() {
    return mutableOffset;
  }

  @Override
  public ImperativeAggregate withNewMutableAggBufferOffset(int offset) {
    return new SetAggregate(child, kind, dictionary, offset, inputOffset);
  }

  @Override
  public int inputAggBufferOffset() {
    return inputOffset;
  }

  @Override
  public ImperativeAggregate withNewInputAggBufferOffset(int offset) {
    return new SetAggregate(child, kind, dictionary, mutableOffset, offset);
  }

  @Override
  public Seq<Expression> children() {
    return Catalyst.seq(List.of(child));
  }

  /** For Scala 2.12. */
  @Override
  public Expression withNewChildrenInternal(scala.collection.IndexedSeq<Expression> children) {
    return over(children);
  }

  /** For Scala 2.13. javac sees no override, and so writes no bridge to this type. */
  public TreeNode<Expression> withNewChildrenInternal(
      scala.collection.immutable.IndexedSeq<Expression> children) {
    return over(children);
  }

  private SetAggregate over(Object children) {
    Expression cells = Catalyst.<Expression>list(children).get(0);
    return new SetAggregate(cells, kind, dictionary, mutableOffset, inputOffset);
  }

  @Override
  public DataType dataType() {
    return DataTypes.BinaryType;
  }

  @Override
  public boolean nullable() {
    return true;
  }

  @Override
  public String name() {
    return kind.function();
  }

  @Override
  public String prettyName() {
    return name();
  }

  @Override
  public List<Object> parts() {
    return List.of(child, kind, dictionary, mutableOffset, inputOffset);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return hasPartsOf(other);
  }

  @Override
  public int hashCode() {
    return List.of(child, name()).hashCode();
  }
}
