package dev.permacode.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.strings.Strings;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.SharedCluster;
import dev.permacode.testkit.TestCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls the JSON port with curl. In these requests, ' stands for ". */
@ExtendWith(SharedCluster.class)
final class JsonTest {
  private static TestGateway gateway;

  @BeforeAll
  static void start(TestCluster cluster, @TempDir Path folder) throws Exception {
    Cli cli = cluster.cli(folder);
    cli.run("create", "json").succeeded();
    cli.run("create", "empty").succeeded();
    cli.run("create", "wide", "--test-first-code", (1L << 47) - 1).succeeded();
    gateway = TestGateway.start(cli);
  }

  @AfterAll
  static void stop() throws Exception {
    try (var _ = gateway) {
      assertThat(gateway.cli().run("versions", "empty", "--json").json()).isEmpty();
    }
  }

  private static String post(String call, String request, Object... options) throws Exception {
    return gateway
        .curl(call, request.replace('\'', '"').getBytes(UTF_8), options)
        .succeeded()
        .out();
  }

  private static JsonNode answer(String call, String fields) throws Exception {
    String out = post(call, "{'dictionary': 'json', " + fields + "}");
    assertThat(out).endsWith("\n200");
    return json(out.lines().findFirst().orElseThrow());
  }

  private static JsonNode json(String text) {
    return JsonMapper.shared().readTree(text.replace('\'', '"'));
  }

  @Test
  void valuesComeBackAsTheyWereSent() throws Exception {
    String values =
        "'values': ['007', 7, '7', null, '', 'é\\n\\ud83d\\ude00', 123456789012345678901]";
    JsonNode loaded = answer("load", "'id': 'first', 'exact': true, " + values);
    assertThat(loaded.get("new").intValue()).isEqualTo(5);
    assertThat(answer("load", "'id': 'first', " + values)).isEqualTo(loaded);
    assertThat(answer("encode", values).get("codes")).isEqualTo(loaded.get("codes"));
    assertThat(answer("decode", "'codes': " + loaded.get("codes")).get("values"))
        .isEqualTo(json("['007', '7', '7', null, '', 'é\\n😀', '123456789012345678901']"));
  }

  @Test
  void whatNoValueCanBeIsANullForACallThatAsksForNulls() throws Exception {
    gateway.cli().run("create", "junk", "--as", "integer").succeeded();
    String values =
        "{'dictionary': 'junk', 'values': ['%s', 'cut \\ud83d', 'x', 7]"
            .formatted("x".repeat(65_536));

    assertThat(post("get_or_assign", values + "}")).contains("Index 0").endsWith("400");
    assertThat(post("encode", values + "}")).contains("Index 0").endsWith("400");
    for (String answer :
        List.of(
            post("get_or_assign", values + ", 'invalid': 'null'}"),
            post("encode", values + ", 'missing': 'null'}"))) {
      assertThat(answer).contains("\"invalid\":3", "\"codes\":[null,null,null,1]");
    }
  }

  @Test
  void callersThatWaitTogetherShareLoadsAndAreJudgedAlone() throws Exception {
    gateway.cli().run("create", "joined", "--as", "integer", "--max-invalid", "10%").succeeded();
    IntFunction<String> body =
        call ->
            "{\"dictionary\": \"joined\", \"values\": [%d, %s]}"
                .formatted(call, call == 7 ? "\"x\"" : "0");
    List<HttpResponse<String>> answers;
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpRequest.Builder request =
          HttpRequest.newBuilder(URI.create(gateway.httpUrl() + "/v1/get_or_assign"))
              .header("Content-Type", "application/json");
      var sent =
          IntStream.range(0, 64)
              .mapToObj(
                  call ->
                      request.POST(HttpRequest.BodyPublishers.ofString(body.apply(call))).build())
              .map(call -> http.sendAsync(call, HttpResponse.BodyHandlers.ofString()))
              .toList();
      answers = sent.stream().map(CompletableFuture::join).toList();
    }
    assertThat(answers.get(7).body()).contains("index 1", "1 of 2 rows");
    for (int call : new int[] {0, 6, 8, 63}) {
      assertThat(post("encode", body.apply(call)))
          .contains("\"codes\":" + json(answers.get(call).body()).get("codes"));
    }
    JsonNode versions = gateway.cli().run("versions", "joined", "--json").json();
    assertThat(versions.get(versions.size() - 1).get("size").intValue()).isEqualTo(63);
    assertThat(versions.size()).as("With 2 turns, more than 2 calls are joined").isLessThan(32);
  }

  @Test
  void aStreamMayHaveInvalidIdsBecomeNulls() throws Exception {
    gateway.cli().run("create", "lenient", "--as", "integer").succeeded();
    String call = "{'dictionary': 'lenient', 'values': ['junk', 7]";

    assertThat(post("get_or_assign", call + "}")).contains("1 of 2 rows").endsWith("400");
    assertThat(post("get_or_assign", call + ", 'invalid': 'skip'}")).endsWith("400");
    assertThat(post("get_or_assign", call + ", 'invalid': 'null'}"))
        .contains("\"invalid\":1,", "\"codes\":[null,1]");
  }

  @Test
  void callsFollowASwappedNameAndAMarkKeepsToItsOwn() throws Exception {
    gateway.cli().run("create", "swapped").succeeded();
    String apple = post("load", "{'dictionary': 'swapped', 'values': ['apple']}");
    JsonNode mark = json(apple.lines().findFirst().orElseThrow()).get("permacode.mark");
    gateway.cli().run("create", "successor").succeeded();
    post("load", "{'dictionary': 'successor', 'values': ['banana']}");
    gateway.cli().run("rename", "swapped", "former").succeeded();
    gateway.cli().run("rename", "successor", "swapped").succeeded();
    String pinned = "{'dictionary': 'swapped', 'version': 1, 'codes': [1]";
    assertThat(post("decode", pinned + ", 'permacode.mark': " + mark + "}"))
        .doesNotContain("banana");
    assertThat(post("get_or_assign", "{'dictionary': 'swapped', 'values': ['apple']}"))
        .contains("\"codes\":[2]");
    assertThat(post("decode", pinned + ", 'permacode.mark': " + mark + "}"))
        .contains("different dictionaries");
  }

  /** The renames come sooner than the gateway forgets a version. */
  @Test
  void aVersionThatWasJustReadIsNotKeptPastASwapOfItsName(TestCluster cluster) throws Exception {
    try (Permacode client = Permacode.connect(cluster.address())) {
      DictionaryOptions options = DictionaryOptions.defaults().withReplicas(1);
      client.create("kept", options).load(Strings.of(List.of("apple")));
      String heir =
          client
              .create("heir", options)
              .load(Strings.of(List.of("pear")))
              .result()
              .mark()
              .dictionary();
      String pinned = "{'dictionary': 'kept', 'version': 1, 'missing': 'null', 'values': ";
      for (int call = 0; call < 3; call++) {
        assertThat(post("encode", pinned + "['apple']}")).contains("\"codes\":[1]");
      }
      client.rename("kept", "gone");
      assertThat(post("encode", pinned + "[null]}")).endsWith("404");
      client.rename("heir", "kept");
      assertThat(post("encode", pinned + "['apple']}")).contains(heir, "\"codes\":[null]");
    }
  }

  @Test
  void aPinnedReadSeesNothingLater() throws Exception {
    JsonNode early = answer("load", "'values': ['early']");
    answer("load", "'values': ['late']");
    String pinned = "'values': ['late', 'early'], 'version': " + early.get("version");
    assertThat(answer("encode", pinned + ", 'missing': 'null'").get("codes"))
        .isEqualTo(json("[null, " + early.get("codes").get(0) + "]"));
    assertThat(post("encode", "{'dictionary': 'json', " + pinned + "}"))
        .contains("index 0 is not in version")
        .endsWith("422");
  }

  @Test
  void theDictionarysRuleHolds() throws Exception {
    gateway.cli().run("create", "ruled").succeeded();
    String dirty = "{'dictionary': 'ruled', 'values': ['7', '007', 'NULL', 'ann']";
    assertThat(post("load", dirty + "}")).contains("alter ruled --null 'NULL'").endsWith("400");
    assertThat(post("load", dirty + ", 'as': 'integer'}")).contains("2 of 4 rows").endsWith("400");

    List<String> rule = List.of("--as", "integer", "--null", "NULL", "--max-invalid", "25%");
    gateway.cli().run("alter", "ruled", rule).succeeded();
    String codes = "\"codes\":[1,1,null,null]";
    assertThat(post("load", dirty + "}")).contains("\"nulls\":1,\"invalid\":1,", codes);
    assertThat(post("encode", dirty + ", 'missing': 'null'}")).contains("\"invalid\":1,", codes);
    assertThat(post("encode", dirty + "}")).contains("\"ann\", at index 3").endsWith("400");
  }

  @Test
  void codesAreCheckedAgainstTheirMark() throws Exception {
    JsonNode loaded = answer("load", "'values': ['marked']");
    String codes = "'codes': " + loaded.get("codes") + ", 'permacode.mark': ";
    assertThat(answer("decode", codes + loaded.get("permacode.mark")).get("values"))
        .isEqualTo(json("['marked']"));
    assertThat(
            post("decode", "{'dictionary': 'wide', " + codes + loaded.get("permacode.mark") + "}"))
        .contains("different dictionaries")
        .endsWith("400");
  }

  @Test
  void aMarkVouchesForNoLaterCode() throws Exception {
    JsonNode empty = answer("encode", "'values': [], 'version': 0");
    JsonNode first = answer("load", "'values': ['earlier']");
    String codes = "'codes': " + answer("load", "'values': ['later']").get("codes");
    for (JsonNode earlier : List.of(first, empty)) {
      String mark = "'permacode.mark': " + earlier.get("permacode.mark");
      assertThat(post("decode", "{'dictionary': 'json', " + codes + ", " + mark + "}"))
          .contains(
              earlier.equals(empty) ? "vouches for no code" : "codes up to " + earlier.get("size"))
          .endsWith("400");
    }
  }

  @Test
  void theHighestCodeAndNumbersThatNoDoubleHoldsStayExact() throws Exception {
    for (String number : new String[] {"9007199254740993", "'9007199254740993'"}) {
      assertThat(post("decode", "{'dictionary': 'wide', 'codes': [" + number + "]}"))
          .contains("Code 9007199254740993,");
    }
    assertThat(post("load", "{'dictionary': 'wide', 'values': ['a']}"))
        .contains("\"codes\":[140737488355327]");
    assertThat(
            post("decode", "{'dictionary': 'wide', 'codes': [140737488355327, '140737488355327']}"))
        .contains("\"values\":[\"a\",\"a\"]");
  }

  @Test
  void bytesThatAreNotTextTravelAsBase64() throws Exception {
    String request = "{\"dictionary\": \"empty\", \"values\": [\"\u00c0\u00af\"]}";
    assertThat(gateway.curl("load", request.getBytes(ISO_8859_1)).out())
        .contains("not UTF-8")
        .endsWith("400");
    JsonNode codes = answer("load", "'values': ['wK8=', null], 'binary': true").get("codes");
    assertThat(answer("decode", "'binary': true, 'codes': " + codes).get("values"))
        .isEqualTo(json("['wK8=', null]"));
    assertThat(post("decode", "{'dictionary': 'json', 'codes': " + codes + "}"))
        .contains("index 0 is not UTF-8")
        .endsWith("400");
  }

  @Test
  void requestsAndAnswersHaveLimits() throws Exception {
    String longest = "'" + "x".repeat(65_535) + "'";
    JsonNode code = answer("load", "'values': [" + longest + "]").get("codes").get(0);
    assertThat(
            post(
                "decode",
                "{'dictionary': 'json', 'codes': [" + (code + ",").repeat(99_999) + "null]}"))
        .contains("more than 4 MiB")
        .endsWith("400");
    assertThat(post("load", "{'dictionary': 'empty', 'values': ['" + "x".repeat(65_536) + "']}"))
        .contains("Index 0: A value has 65536 bytes")
        .endsWith("400");
    assertThat(
            post(
                "load",
                "{'dictionary': 'empty', 'values': [" + (longest + ",").repeat(16) + "null]}"))
        .endsWith("413");
  }

  @Test
  void aPageOnAnotherSiteCannotLoad() throws Exception {
    String request = "{'dictionary': 'empty', 'values': ['a']}";
    assertThat(post("load", request, "--header", "Origin: https://example.com")).endsWith("403");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          load   | {'dictionary': 'typo', 'values': []}                     | 404 | typo
          load   | {'dictionary': 'empty', 'values': ['a', 1.0]}            | 400 | Index 1: A value must
          load   | {'dictionary': 'empty', 'values': [1e3]}                 | 400 | floating-point
          load   | {'dictionary': 'empty', 'values': [true]}                | 400 | must be a string
          load   | {'dictionary': 'empty', 'values': ['\\ud83d']}           | 400 | surrogate
          load   | {'dictionary': 'empty', 'values': ['?'], 'binary': true} | 400 | Base64
          load   | {'dictionary': 'empty', 'values': 'a'}                   | 400 | an array
          load   | {'dictionary': 'empty', 'values': ['a'], 'version': 1}   | 400 | no field "version"
          load   | {'dictionary': 'empty', 'values': ['a'], 'values': []}   | 400 | Duplicate
          load   | {'dictionary': 'empty', 'values': ['a']} {}              | 400 | not JSON
          load   | {'dictionary': 'empty', 'values': ['a'                   | 400 | not JSON
          load   | {'values': ['a']}                                        | 400 | needs the field "dictionary"
          load   | ``                                                       | 400 | JSON object
          encode | {'dictionary': 'empty', 'values': [], 'version': 1}      | 404 | ersion 1
          encode | {'dictionary': 'empty', 'values': [], 'version': '0'}    | 400 | whole number
          encode | {'dictionary': 'empty', 'values': [], 'missing': 'skip'} | 400 | "error" or "null"
          decode | {'dictionary': 'empty', 'codes': [1]}                    | 422 | Code 1, at index 0
          decode | {'dictionary': 'empty', 'codes': [0]}                    | 400 | not a code
          decode | {'dictionary': 'empty', 'codes': [1.0]}                  | 400 | not a code
          decode | {'dictionary': 'empty', 'codes': [18446744073709551617]} | 400 | not a code
          """)
  void aWrongRequestNamesItsCause(String call, String request, String status, String phrase)
      throws Exception {
    assertThat(post(call, request)).contains(phrase).endsWith(status);
  }
}
