package dev.permacode.gateway.service;

import dev.permacode.client.Assigner.OnInvalid;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.Mark;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.ValueKind;
import java.util.Optional;

/** What a caller asks for, apart from the rows. Both ports take the same fields. */
public final class Request {
  private Request() {}

  public record Load(String dictionary, LoadOptions options) {
    public static Load of(Fields fields) {
      String dictionary = fields.requiredText("dictionary");
      LoadOptions options = LoadOptions.defaults().withReading(reading(fields));
      options = fields.number("max_new").map(options::withMaxNew).orElse(options);
      return new Load(dictionary, fields.text("id").map(options::withId).orElse(options));
    }

    /** With the fields that only a load of many rows has. */
    public static Load bulk(Fields fields) {
      Load whole = of(fields);
      Optional<Integer> part = fields.smallNumber("part");
      Optional<Integer> parts = fields.smallNumber("parts");
      if (part.isPresent() != parts.isPresent()
          || (part.isPresent() && fields.text("id").isEmpty())) {
        throw PermacodeException.invalid(
            "A load in parts needs \"part\", \"parts\" and an \"id\" that all of them share.");
      }
      return new Load(
          whole.dictionary,
          whole
              .options
              .withPart(part.orElse(0), parts.orElse(1))
              .withWantCodes(fields.flag("want_codes").orElse(true)));
    }
  }

  public record Assign(String dictionary, Reading reading, OnInvalid onInvalid) {
    public static Assign of(Fields fields) {
      return new Assign(
          fields.requiredText("dictionary"),
          Request.reading(fields),
          switch (fields.text("invalid").orElse("rule")) {
            case "rule" -> OnInvalid.FOLLOW_RULE;
            case "null" -> OnInvalid.NULL;
            default ->
                throw PermacodeException.invalid("\"invalid\" must be \"rule\" or \"null\".");
          });
    }

    public UnfitCells newUnfitCells() {
      return new UnfitCells(onInvalid == OnInvalid.NULL);
    }
  }

  /** The fields that say how cells become values. */
  private static Reading reading(Fields fields) {
    return Reading.DEFAULT
        .withExact(fields.flag("exact").orElse(false))
        .withKind(fields.text("as").map(ValueKind::named).orElse(ValueKind.BYTES));
  }

  /**
   * A version of a dictionary, or its newest.
   *
   * @param mark that of the caller's codes, which must mean the same in this version
   */
  public record Pin(String dictionary, Optional<Long> version, Optional<Mark> mark) {
    static Pin of(Fields fields) {
      return new Pin(
          fields.requiredText("dictionary"),
          fields.number("version"),
          fields.text(Mark.KEY).map(Mark::parse));
    }
  }

  public record Encode(Pin pin, Reading reading, boolean missesAreNull) {
    public static Encode of(Fields fields) {
      Pin pin = Pin.of(fields);
      // It adds nothing, so another spelling is only a miss.
      Reading reading = Request.reading(fields).withExact(true);
      return switch (fields.text("missing").orElse("error")) {
        case "error" -> new Encode(pin, reading, false);
        case "null" -> new Encode(pin, reading, true);
        default -> throw PermacodeException.invalid("\"missing\" must be \"error\" or \"null\".");
      };
    }

    public UnfitCells newUnfitCells() {
      return new UnfitCells(missesAreNull);
    }
  }

  public record Decode(Pin pin, boolean binary) {
    public static Decode of(Fields fields) {
      return new Decode(Pin.of(fields), fields.binary());
    }
  }
}
