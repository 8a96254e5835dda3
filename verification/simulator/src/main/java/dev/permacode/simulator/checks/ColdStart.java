package dev.permacode.simulator.checks;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.Version;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.Violation;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A copy of the cluster that starts from nothing but its disks, in a world of its own. */
final class ColdStart {
  private static final Duration LIMIT = Duration.ofMinutes(2);

  private final Cluster copy;
  private String failure = "no read returns";

  ColdStart(Cluster original, Map<Address, Drive.Image> disks) {
    this.copy = original.coldCopy(original.world.apart("cold"), disks);
  }

  /** Reads every string of the versions both ways. Returns what went wrong, if anything did. */
  String failureToRead(Map<Ledger, Integer> versions) {
    return failureOf(versions, (_, _) -> "");
  }

  /** The same, once an operator has done as the cluster advises. Loads must then go on too. */
  String failureAfterAResume(Map<Ledger, Integer> versions) {
    copy.world.allowLoggedErrors(true);
    copy.world.runFor(Duration.ofSeconds(20));
    return failureOf(
        versions,
        (client, ledger) -> {
          resume(client, ledger);
          long code =
              client
                  .dictionary(ledger.dictionary)
                  .load(Strings.of(List.of("after the resume")))
                  .codes()
                  .get(0);
          return code > ledger.size(versions.getOrDefault(ledger, 0))
              ? ""
              : "code " + code + " is given again";
        });
  }

  private static void resume(Permacode client, Ledger ledger) {
    Matcher gone =
        Pattern.compile("--without ([^']+)'").matcher(client.status().problems().toString());
    if (gone.find()) {
      client.allowResumeWithout(Address.parseList(gone.group(1)).toArray(Address[]::new));
    }
    try {
      client.resumeWithNothingLost();
    } catch (PermacodeException refused) {
      refused.rethrowUnless(PermacodeException.Kind.INVALID);
      client.resumeUnderOldRule(ledger.dictionary, ledger.size(ledger.latest()));
    }
    // An import may have held it.
    client.resume(ledger.dictionary);
  }

  private String failureOf(
      Map<Ledger, Integer> versions, BiFunction<Permacode, Ledger, String> first) {
    SimProcess reader = copy.newClient("reader");
    reader.execute(
        () -> {
          try (Permacode client =
              copy.connect(reader, ClientOptions.defaults().withTimeout(LIMIT.dividedBy(2)))) {
            failure =
                versions.entrySet().stream()
                    .map(
                        each ->
                            first.apply(client, each.getKey())
                                + read(client, each.getKey(), each.getValue()))
                    .collect(Collectors.joining());
          } catch (PermacodeException e) {
            failure = e.getMessage();
          }
          reader.kill();
        });
    try {
      copy.world.runUntil(() -> !reader.isAlive(), LIMIT);
      return failure;
    } catch (Violation found) {
      return String.valueOf(found.getMessage());
    }
  }

  private String read(Permacode client, Ledger ledger, int version) {
    Dictionary dictionary = client.dictionary(ledger.dictionary);
    long latest = dictionary.latest().version();
    if (latest < version) {
      return "version " + version + " is gone";
    }
    Snapshot snapshot = dictionary.at(version);
    long[] codes = ledger.codes(version);
    Strings strings = Strings.of(Arrays.stream(codes).mapToObj(ledger::value).toList());
    Strings decoded = snapshot.decode(new Codes(codes.clone()));
    // The copy's logs may hold an erasure that the original has yet to commit.
    boolean erasedMore =
        latest > ledger.latest()
            && dictionary.versions().stream()
                .skip(ledger.latest())
                .anyMatch(it -> it.kind() == Version.Kind.ERASE);
    boolean right =
        IntStream.range(0, codes.length)
                .filter(
                    i -> !(erasedMore && decoded.isNull(i) && ledger.isProposedToErase(codes[i])))
                .allMatch(i -> ledger.mayDecode(codes[i], version, decoded.text(i)))
            && Arrays.equals(snapshot.codes(0, Long.MAX_VALUE).toArray(), codes)
            && Arrays.equals(snapshot.find(strings).array(), codes);
    return right ? "" : "version " + version + " has other codes";
  }
}
