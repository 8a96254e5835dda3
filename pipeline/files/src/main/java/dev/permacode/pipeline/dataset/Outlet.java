package dev.permacode.pipeline.dataset;

import dev.permacode.formats.SpareCores;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.Set;

/** Where a task's files go. */
public interface Outlet {
  /** Whether it takes only one file, which has no name. */
  boolean isStream();

  /** Refuses to write where a later run would take the files for input. */
  default void checkOutside(Inputs inputs) throws IOException {}

  /** The same, and refuses inputs whose outputs would fall on each other or on an input. */
  default void checkApart(Inputs inputs) throws IOException {}

  /** Refuses input folders that have no rows only because {@code forget} was run on them. */
  default void checkNotForgotten(Set<Location> folders) throws IOException {}

  /** Refuses now whatever is known to stand in the plan's way. */
  Output open(OutputPlan plan, SpareCores cores) throws IOException;
}
