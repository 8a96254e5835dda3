package dev.permacode.client.values;

import dev.permacode.core.values.Wording;
import java.util.List;
import java.util.Optional;

/** One way in which a column's bytes may not be the ids that were meant. */
interface Check {
  /** Every check. Only the first to find something is heard, so the more telling come first. */
  List<Check> ALL =
      List.of(
          NullMarkers::check,
          Rewrites::rawUuids,
          Rewrites::floats,
          Rewrites::exponents,
          Rewrites::quotes,
          Rewrites::padding,
          Respellings::check);

  /** The cause and remedy of a doubt, and the row that shows it. */
  record Finding(Cell cell, String cause, String remedy) {}

  Optional<Finding> examine(Evidence evidence, Wording wording);
}
