package dev.permacode.client;

import dev.permacode.client.read.Lookups;
import dev.permacode.client.read.PageCache;
import dev.permacode.client.routing.ClientContext;
import dev.permacode.client.routing.JoinerChoice;
import dev.permacode.client.routing.Router;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Budget;
import dev.permacode.core.env.Spool;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Version;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.Rule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A client's hold on one numbering of strings, under the name that it had when it was opened. */
final class Opened {
  /** How long readers keep away from a node that failed them. */
  private static final Duration READERS_GRUDGE = Duration.ofSeconds(10);

  /**
   * The top bits of a rule's id, if readers get it with the next version. The third release's alter
   * committed none, so its rules hold for the latest version at once.
   */
  static final long AWAITS_A_VERSION = 0xA17E25L;

  static final int RANDOM_BITS_OF_A_RULE = 40;

  /** A version that reads values as this rule does. */
  private record InForce(long rule, Head since) {}

  final ShardMap shardMap;
  final Lookups lookups;
  final JoinerChoice joiners;
  private final PageCache pages;
  private final Budget contributionsBudget;
  private volatile @Nullable InForce inForce;

  Opened(ShardMap shardMap, PageCache pages) {
    this.shardMap = shardMap;
    this.pages = pages;
    this.joiners = new JoinerChoice(shardMap);
    this.lookups = new Lookups(shardMap, Router.forReads(shardMap, READERS_GRUDGE), pages);
    this.contributionsBudget = shardMap.context.newSpoolBudget();
  }

  DictionarySpec spec() {
    return shardMap.spec;
  }

  Opened sharingMemory(int ways) {
    return new Opened(shardMap.sharingMemory(ways), pages);
  }

  /** See {@link ShardMap#requiredName}. */
  Opened requiring(String name) {
    return new Opened(shardMap.requiring(name), pages);
  }

  /** Fails with {@code NOT_FOUND} if it has lost its name. */
  Opened checked() {
    newest(true);
    return this;
  }

  Snapshot latest() {
    Reply.Versions now = newest(false);
    return new Snapshot(
        shardMap, lookups, now.lineage(), now.values().withRule(ruleToRead(now)), Reading.EXACT);
  }

  /** Today's, unless an alter has yet to commit its version: one version has one reading. */
  private Rule ruleToRead(Reply.Versions now) {
    Rule today = now.values().rule();
    InForce known = inForce;
    if (now.lineage().head().version() == 0
        || today.id() >>> RANDOM_BITS_OF_A_RULE != AWAITS_A_VERSION
        || (known != null && known.rule == today.id() && now.lineage().contains(known.since))) {
      return today;
    }
    Rule own = pin(now.lineage().head().version()).values().rule();
    if (!own.readsLike(today)) {
      return own;
    }
    inForce = new InForce(today.id(), now.lineage().head());
    return today;
  }

  Snapshot snapshot(Reply.Versions answer) {
    return new Snapshot(shardMap, lookups, answer.lineage(), answer.values(), Reading.EXACT);
  }

  Reply.Versions newest(boolean evenIfStopped) {
    return newest(evenIfStopped, 0);
  }

  /** Waits for the witness to have what is committed, up to a version. */
  private Reply.Versions newest(boolean evenIfStopped, long witnessed) {
    List<Head> seen = shardMap.seen.heads();
    long heardOf = seen.stream().mapToLong(Head::version).reduce(witnessed, Math::max);
    Reply.Versions newest =
        ask(
            new CatalogRequest.Latest(
                shardMap.spec.id(), evenIfStopped, heardOf, shardMap.requiredName));
    Head lost = newest.lineage().highestLostOf(seen).orElse(null);
    if (lost != null && !newest.isStopped() && !(evenIfStopped && newest.isHeld())) {
      throw new PermacodeException(
          PermacodeException.Kind.HALTED,
          "The cluster has lost version %d of '%s', with codes up to %d, which this client has seen. Put back its newest folders, which loses whatever it has committed without them, or else give that version up for good with 'permacode resume'."
              .formatted(lost.version(), spec().name(), lost.size()));
    }
    return newest;
  }

  Reply.Versions ask(CatalogRequest<Reply.Versions> request) {
    Reply.Versions answer = shardMap.context.ask(request);
    shardMap.seen.note(answer.lineage());
    return answer;
  }

  Reply.Versions pin(long version) {
    if (version < 0) {
      throw PermacodeException.invalid("Versions count from 0.");
    }
    return list(Math.max(1, version), version);
  }

  long lastErasure() {
    Reply.Versions newest = newest(false);
    if (newest.lastErasure() < 0) {
      throw new PermacodeException(
          PermacodeException.Kind.HALTED,
          "'%s' is a restore that can't tell when its original is erased from, so a copy of its values can't be kept up to date. Use the original, or resume it."
              .formatted(spec().name()));
    }
    // A restore of an early version lacks strings that only later versions erased.
    return newest.lineage().resumptions().stream()
        .mapToLong(Lineage.Resumption::version)
        .reduce(newest.lastErasure(), Math::max);
  }

  List<Version> versions(long count, long upTo) {
    long last = Math.min(upTo, newest(false).lineage().head().version());
    long before = Math.max(0, last - count);
    List<Version> versions = new ArrayList<>();
    while (before + versions.size() < last) {
      versions.addAll(list(before + versions.size() + 1, last).versions());
    }
    return versions;
  }

  private Reply.Versions list(long from, long to) {
    return ask(
        new CatalogRequest.ListVersions(shardMap.spec.id(), from, to, shardMap.requiredName));
  }

  Contribution contribute(Ticket ticket, boolean wantCodes) {
    ClientContext context = shardMap.context;
    Spool spool = new Spool(context.scheduler(), context.spill(), contributionsBudget);
    return new Contribution(shardMap, lookups, spool, ticket, wantCodes);
  }

  Import beginImport(Reading reading) {
    Reply.Versions now = newest(true, CatalogRequest.Latest.FOR_A_CHANGE);
    return new Import(shardMap, lookups, now.isStopped() ? newest(false) : now, reading);
  }
}
