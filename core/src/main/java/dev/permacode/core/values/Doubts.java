package dev.permacode.core.values;

import dev.permacode.core.PermacodeException;
import java.util.function.BooleanSupplier;

/** Where every {@link Doubt} goes, and the one place that decides whether it is heard. */
public final class Doubts {
  /** For input that is taken as it is. */
  public static final Doubts NONE = new Doubts(Reading.EXACT, Wording.COMMAND);

  private final Wording wording;
  private final BooleanSupplier isRerun;
  private volatile boolean silenced;

  public Doubts(Reading reading, Wording wording) {
    this(reading, wording, () -> false);
  }

  /**
   * For a load. One whose id is committed can add nothing, so there is nothing left to doubt.
   *
   * @param isRerun is asked only when there is a doubt, from any thread
   */
  public Doubts(Reading reading, Wording wording, BooleanSupplier isRerun) {
    this.wording = wording;
    this.isRerun = isRerun;
    this.silenced = reading.exact();
  }

  /** Refuses the input. If doubts are silenced it returns, and the bytes are taken as they are. */
  public void raise(Doubt doubt) {
    if (silenced || isRerun.getAsBoolean()) {
      silenced = true;
      return;
    }
    throw PermacodeException.invalid(
        doubt + " To take the values as they are, use " + wording.exact() + ".");
  }

  /** False once no doubt would be heard, so that the work of looking for one can be saved. */
  public boolean areHeard() {
    return !silenced;
  }

  public Wording wording() {
    return wording;
  }
}
