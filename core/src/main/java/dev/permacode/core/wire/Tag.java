package dev.permacode.core.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The number by which bytes name a record's field, an enum's constant, or a record among the
 * alternatives of a sealed interface. Once released, a number keeps its type and its meaning.
 *
 * <p>A field that is zero, false, empty or the constant with tag 0 is not written, and one that is
 * not written reads as that. So a new field's zero must mean what earlier releases did. A reader
 * that meets a number that it doesn't know fails with {@code TOO_NEW}, unless the number is {@link
 * #SKIPPABLE}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.FIELD, ElementType.TYPE})
public @interface Tag {
  /**
   * From this number on, an earlier release passes over a field, and reads a constant as the one
   * with tag 0. It is for parts of messages that do no harm when they are lost.
   */
  int SKIPPABLE = 1000;

  int value();

  /** The {@link FormatLevel} from which on this may be stored, or sent to a node. */
  int since() default FormatLevel.OLDEST;

  /**
   * Lifts the limit on a list's length, which guards against hostile messages. It is for lists that
   * grow with age, in records that are only ever stored.
   */
  boolean anyLength() default false;
}
