package dev.permacode.client;

import dev.permacode.client.load.Waves;
import dev.permacode.client.values.Intake;
import dev.permacode.client.values.ValueReader;
import dev.permacode.core.protocol.RuleState;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.Rule;

/** Streams that take their rows as they are, and so need no cluster. */
public final class PlainStreams {
  private PlainStreams() {}

  public static RowStream into(Waves waves) {
    ValueReader reader = new ValueReader(Rule.DEFAULT, null, null);
    Intake intake = new Intake(reader, RuleState.of(Rule.DEFAULT), Reading.EXACT, false);
    return new RowStream(waves, intake, Origin.UNNAMED);
  }
}
