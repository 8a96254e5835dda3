package dev.permacode.spark.plan;

import java.io.Serializable;
import java.util.List;
import org.jspecify.annotations.Nullable;
import scala.Product;

/** What Scala writes for a case class, and Spark needs to copy, compare and print a node. */
interface CaseClass extends Product, Serializable {
  /** The arguments of the one public constructor. */
  List<Object> parts();

  @Override
  default Object productElement(int index) {
    return parts().get(index);
  }

  @Override
  default int productArity() {
    return parts().size();
  }

  @Override
  default boolean canEqual(@Nullable Object other) {
    return getClass().isInstance(other);
  }

  /** For {@code equals}, which an interface can't define. */
  default boolean hasPartsOf(@Nullable Object other) {
    return other instanceof CaseClass that && canEqual(that) && parts().equals(that.parts());
  }
}
