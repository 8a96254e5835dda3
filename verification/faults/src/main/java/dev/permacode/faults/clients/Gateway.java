package dev.permacode.faults.clients;

import dev.permacode.client.Mark;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Address;
import dev.permacode.faults.check.Event;
import dev.permacode.faults.check.Event.Call;
import dev.permacode.faults.check.Event.Input;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A gateway's callers, by JSON and by Flight, with every call and its answer put on record. */
public final class Gateway implements AutoCloseable {
  private static final JsonMapper JSON = JsonMapper.shared();

  private record Port(String name, Function<ObjectNode, JsonNode> caller) {}

  private final Http http;
  private final Pyarrow pyarrow;
  private final Recorder recorder;
  private final Port json;
  private final Port flight;

  public Gateway(
      Address jsonPort, Address flightPort, Optional<Path> credential, Recorder recorder) {
    this.http = new Http(jsonPort, credential);
    this.pyarrow = new Pyarrow(flightPort, credential);
    this.recorder = recorder;
    this.json = new Port("JSON", this::post);
    this.flight = new Port("Flight", pyarrow::call);
  }

  public static boolean hasFlight() {
    return Pyarrow.isInstalled();
  }

  private JsonNode post(ObjectNode request) {
    try {
      String path = "/v1/" + request.remove("op").stringValue();
      HttpResponse<String> answer = http.post(path, request.toString());
      if (answer.statusCode() != 200) {
        String kind = answer.headers().firstValue("Permacode-Error").orElseThrow();
        throw new PermacodeException(Kind.valueOf(kind), answer.body());
      }
      return JSON.readTree(answer.body());
    } catch (IOException e) {
      throw new PermacodeException(Kind.OUTCOME_UNKNOWN, e.toString());
    }
  }

  /** JSON takes no parts, so those go the other way. */
  Loader byJson(Loader otherWay) {
    return (subject, input) ->
        input.parts() > 1
            ? otherWay.load(subject, input)
            : load(json, subject, input, loading(subject, input));
  }

  Event.Load byFlight(Subject subject, Input input) {
    ObjectNode request =
        loading(subject, input).put("part", input.part()).put("parts", input.parts());
    return load(flight, subject, input, request);
  }

  /** Sends all of the rows, and then ends or cancels the stream without asking for the commit. */
  void breakOffFlight(Subject subject, RandomGenerator random) {
    Input input = subject.newLoad(100, random);
    ObjectNode request =
        loading(subject, input).put("ending", random.nextBoolean() ? "cancel" : "silent");
    Port breaking =
        new Port(
            "Flight, broken off",
            rows -> {
              try {
                recorder.expect("a broken stream gets no answer", false, pyarrow.call(rows));
              } catch (PermacodeException asItShould) {
                // Whatever the error, nothing may be committed.
              }
              throw PermacodeException.unavailable("The caller broke off.");
            });
    load(breaking, subject, input, request);
  }

  private static ObjectNode loading(Subject subject, Input input) {
    return request("load", subject)
        .put("id", input.loadId())
        .set("values", JSON.valueToTree(input.values()));
  }

  private static ObjectNode request(String operation, Subject subject) {
    return JSON.createObjectNode().put("op", operation).put("dictionary", subject.name);
  }

  private Event.Load load(Port port, Subject subject, Input input, ObjectNode request) {
    return recorder.load(
        subject,
        input,
        port.name(),
        () -> {
          JsonNode answer = port.caller().apply(request);
          return new Answer(Answer.versionIn(answer), codesIn(answer));
        });
  }

  private static List<@Nullable Long> codesIn(JsonNode answer) {
    List<@Nullable Long> codes = new ArrayList<>();
    answer.required("codes").forEach(code -> codes.add(code.isNull() ? null : code.longValue()));
    return codes;
  }

  /** Encodes at the latest version or an old one, and decodes there. Says if both answered. */
  boolean read(Subject subject, RandomGenerator random) {
    return read(hasFlight() && random.nextBoolean() ? flight : json, subject, random);
  }

  void readByJson(Subject subject, RandomGenerator random) {
    var _ = read(json, subject, random);
  }

  private boolean read(Port port, Subject subject, RandomGenerator random) {
    return recorder
        .attempt(
            subject,
            port.name(),
            () -> decode(port, subject, encode(port, subject, random), random))
        .isPresent();
  }

  /** Asks for a version without a mark, and then with that of some load. */
  void mix(Subject subject, Subject.Marked other, RandomGenerator random) {
    Port port = hasFlight() && random.nextBoolean() ? flight : json;
    long version = random.nextLong(subject.newestSeen() + 1);
    ObjectNode request = request("decode", subject).put("version", version);
    request.putArray("codes");
    long start = recorder.now();
    recorder
        .attempt(
            subject,
            port.name(),
            () -> {
              JsonNode own = json.caller().apply(request.deepCopy()).required(Mark.KEY);
              request.put(Mark.KEY, other.mark().toString());
              boolean accepted =
                  Library.accepts(() -> port.caller().apply(request).required(Mark.KEY));
              return new Event.Mixed(
                  recorder.endCall(subject, port.name(), start),
                  subject.stamp(version, own.stringValue()),
                  other.stamp(),
                  accepted);
            })
        .ifPresent(recorder::add);
  }

  private Event.Pinned encode(Port port, Subject subject, RandomGenerator random) {
    List<@Nullable String> values = subject.traffic.question(random);
    ObjectNode request =
        request("encode", subject).put("missing", "null").set("values", JSON.valueToTree(values));
    boolean latest = random.nextInt(4) > 0;
    long named = random.nextLong(subject.newestSeen() + 1);
    long start = recorder.now();
    JsonNode answer = port.caller().apply(latest ? request : request.put("version", named));
    Call call = recorder.endCall(subject, port.name(), start);
    long version = answer.required("version").asLong();
    if (!latest && version != named) {
      recorder.expect("a reader gets the version that it names", false, answer);
    }
    Event.Pinned pin = new Event.Pinned(call, latest, version, answer.required("size").asLong());
    recorder.add(pin);
    recorder.add(new Event.Encoded(call, version, values, codesIn(answer)));
    return pin;
  }

  private Event decode(Port port, Subject subject, Event.Pinned pin, RandomGenerator random) {
    List<Long> codes = Reader.codesToAsk(subject.firstCode, pin.size(), random);
    ObjectNode request =
        request("decode", subject)
            .put("version", pin.version())
            .set("codes", JSON.valueToTree(codes));
    long start = recorder.now();
    List<@Nullable String> values = valuesOrNull(port, request);
    Call call = recorder.endCall(subject, port.name(), start);
    Event decoded = new Event.Decoded(call, pin.version(), codes, values);
    recorder.add(decoded);
    return decoded;
  }

  private static @Nullable List<@Nullable String> valuesOrNull(Port port, ObjectNode request) {
    return Library.unlessMissing(
        () -> {
          List<@Nullable String> values = new ArrayList<>();
          port.caller().apply(request).required("values").forEach(v -> values.add(v.stringValue()));
          return values;
        });
  }

  @Override
  public void close() {
    http.close();
    pyarrow.close();
  }
}
