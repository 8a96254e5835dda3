package dev.permacode.gateway.json;

import dev.permacode.client.Assigned;
import dev.permacode.client.Loaded;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Meter;
import dev.permacode.core.security.Role;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.ValueKind;
import dev.permacode.gateway.service.Assigners;
import dev.permacode.gateway.service.CallBudget;
import dev.permacode.gateway.service.Dictionaries;
import dev.permacode.gateway.service.Fields;
import dev.permacode.gateway.service.Request;
import dev.permacode.gateway.service.Rules;
import dev.permacode.gateway.service.Turns;
import dev.permacode.gateway.service.UnfitCells;
import dev.permacode.web.Route;
import dev.permacode.web.WebRequest;
import dev.permacode.web.WebResponse;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.util.ByteArrayBuilder;
import tools.jackson.databind.json.JsonMapper;

/** Load, encode and decode of a few rows, each in one request and one answer. */
public final class JsonCalls {
  /** JSON may spell one byte with six. */
  private static final int MOST_DECODED_BYTES = CallBudget.DECODED_BYTES / 4;

  private static final String TO_VOUCH =
      "If they are from this one, send the mark of the newest codes, or none.";

  private final Dictionaries dictionaries;
  private final Assigners assigners;
  private final Meter meter;

  public JsonCalls(Dictionaries dictionaries, Assigners assigners, Meter meter) {
    this.dictionaries = dictionaries;
    this.assigners = assigners;
    this.meter = meter;
  }

  public List<Route> routes(Turns turns) {
    return List.of(
        route("load", Role.LOAD, this::load).behind(turns::enterToLoad),
        route("get_or_assign", Role.LOAD, this::getOrAssign).behind(turns::enterToLoad),
        route("encode", Role.READ, this::encode).behind(turns),
        route("decode", Role.READ, this::decode).behind(turns));
  }

  private Route route(String op, Role role, BiFunction<Fields, WebRequest, WebResponse> call) {
    return Route.post(
        "/v1/" + op,
        role,
        CallBudget.JSON_BYTES,
        request ->
            meter.measure(
                "json_" + op,
                () ->
                    call.apply(new Fields(request.body()).within(request.limits(), op), request)));
  }

  private static WebResponse line(Map<String, Object> report, Consumer<JsonGenerator> rows) {
    ByteArrayBuilder bytes = new ByteArrayBuilder();
    try (JsonGenerator answer = JsonMapper.shared().createGenerator(bytes)) {
      answer.writeStartObject();
      report.forEach(answer::writePOJOProperty);
      rows.accept(answer);
      answer.writeEndObject().writeRaw('\n');
    }
    return WebResponse.json(bytes.toByteArray());
  }

  private static Strings values(Fields fields, UnfitCells unfit) {
    return fields.requiredArray("values", array -> JsonRows.values(array, fields.binary(), unfit));
  }

  private static Turns.Turn awaitTurnToLoad(Fields fields, WebRequest call) {
    return ((Turns.Turn) call.pass())
        .beginLoad(fields.requiredText("dictionary"), call.body().length);
  }

  private WebResponse load(Fields fields, WebRequest call) {
    Turns.Turn turn = awaitTurnToLoad(fields, call);
    Strings values = values(fields, new UnfitCells(false));
    Request.Load request = fields.whole(Request.Load::of);
    turn.awaitCluster(values.count(), call.body().length);
    Loaded loaded =
        dictionaries
            .named(request.dictionary())
            .onBehalfOf(call.caller())
            .load(request.options(), values);
    return line(
        dictionaries.report(request, loaded.result()),
        answer -> JsonRows.write(loaded.codes(), answer));
  }

  private WebResponse getOrAssign(Fields fields, WebRequest call) {
    Turns.Turn turn = awaitTurnToLoad(fields, call);
    UnfitCells unfit = Request.Assign.of(fields).newUnfitCells();
    Strings values = values(fields, unfit);
    Request.Assign request = fields.whole(Request.Assign::of);
    Assigned assigned = assigners.getOrAssign(call.caller(), request, values, turn);
    return line(
        dictionaries.report(request, assigned, unfit),
        answer -> JsonRows.write(assigned.codes(), answer));
  }

  private WebResponse encode(Fields fields, WebRequest call) {
    UnfitCells unfit = Request.Encode.of(fields).newUnfitCells();
    Strings values = values(fields, unfit);
    Request.Encode request = fields.whole(Request.Encode::of);
    // A kind of its own may need a survey, which takes far more memory than the rows do.
    if (request.reading().kind() == ValueKind.BYTES) {
      ((Turns.Turn) call.pass()).awaitLookup(values.count(), call.body().length);
    }
    return dictionaries.encode(
        request, call.caller(), snapshot -> encode(request, values, unfit, snapshot));
  }

  private WebResponse encode(
      Request.Encode request, Strings values, UnfitCells unfit, Snapshot snapshot) {
    LongAdder invalid = new LongAdder();
    Codes codes =
        request.missesAreNull()
            ? snapshot.find(snapshot.values(values, _ -> invalid.increment()))
            : snapshot.encode(values, Rules.places(0), Rules.MISSING_ADVICE);
    return line(
        dictionaries.report(request, snapshot, invalid.sum() + unfit.rows()),
        answer -> JsonRows.write(codes, answer));
  }

  private WebResponse decode(Fields fields, WebRequest call) {
    Codes codes = fields.requiredArray("codes", JsonRows::codes);
    Request.Decode request = fields.whole(Request.Decode::of);
    Snapshot snapshot = dictionaries.at(request.pin()).onBehalfOf(call.caller());
    request.pin().mark().ifPresent(mark -> mark.checkVouchesFor(codes, "the request", TO_VOUCH));
    Strings values =
        snapshot.decodeWithin(codes, MOST_DECODED_BYTES).orElseThrow(JsonCalls::tooLong);
    return line(
        dictionaries.report(request.pin(), snapshot),
        answer -> JsonRows.write(values, request.binary(), answer));
  }

  private static PermacodeException tooLong() {
    return PermacodeException.invalid(
        "The values come to more than %d MiB. Ask for fewer, or use Flight."
            .formatted(MOST_DECODED_BYTES >> 20));
  }
}
