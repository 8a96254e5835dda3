package dev.permacode.server.replica;

import dev.permacode.core.protocol.Reply;
import dev.permacode.server.Rounds;
import dev.permacode.storage.Holdings;
import dev.permacode.storage.RecordFile;
import dev.permacode.storage.StoredFile;
import java.lang.System.Logger.Level;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Reads what a restart would read: each of the node's files, by its name, from the disk. What it
 * finds damaged gets repaired. Every file has its turn once a period, and when verify asks.
 */
final class Scrub {
  private static final System.Logger LOG = System.getLogger(Scrub.class.getName());

  private final Machine machine;
  private final Replicas replicas;
  private final Rounds<Replica> rounds;
  private final CheckLog log;
  private final List<RecordFile<?>> records;
  private final Supplier<Optional<String>> catalogCheck;

  /** A file, or the catalog's folder. Its check takes a pace, and returns what was damaged. */
  private record Item(String name, long bytes, Function<LongConsumer, Optional<String>> check) {}

  Scrub(Machine machine, Replicas replicas, CheckLog log, Supplier<Optional<String>> catalogCheck) {
    this.machine = machine;
    this.replicas = replicas;
    this.rounds = replicas.newRounds();
    this.log = log;
    this.records =
        List.of(
            machine.membership().file(),
            machine.seenVersions().file(),
            machine.seenVersions().milestones.file(),
            log.file());
    this.catalogCheck = catalogCheck;
  }

  /** Checks the files that are due. */
  void run(LongConsumer pace) {
    if (!log.isAnyDue()) {
      return;
    }
    // Until a dictionary is open its files are unknown here, and must not pass for checked.
    boolean knowsAll = replicas.areAllOpen();
    List<Item> items = allItems();
    Chore.forEach(
        items,
        item -> {
          if (log.isDue(item.name())) {
            check(item, pace);
          }
        });
    if (knowsAll) {
      log.sumUp(items.stream().map(Item::name).toList());
    }
  }

  boolean isAPeriodBehind() {
    return log.isAPeriodBehind();
  }

  /** Cheap enough for every second: checks the files that have vanished or changed their size. */
  void watch() {
    replicas.measureRoom();
    List<Holdings> due =
        rounds.next(replicas.allOpen()).stream().map(replica -> replica.shards.holdings).toList();
    Chore.forEach(
        Stream.of(
                records.stream().filter(RecordFile::hasVanished).map(Scrub::itemOf),
                Stream.of(label()),
                due.stream().flatMap(each -> itemsOf(each, StoredFile::hasChangedSize)))
            .flatMap(Function.identity())
            .toList(),
        item -> item.check().apply(Scrub::atFullSpeed).ifPresent(this::report));
    due.forEach(log::noteIndexes);
    log.readPrice = machine.cache().triedPrice();
    log.save(
        holdings()
            .flatMap(each -> each.files().stream())
            .filter(StoredFile::hasDamagedSlab)
            .map(StoredFile::name)
            .toList());
  }

  /** The files that a dictionary depends on: its own, and those that all dictionaries share. */
  Reply.Files list(Replica replica) {
    return new Reply.Files(
        itemsOf(replica).map(item -> new Reply.StoredFile(item.name(), item.bytes())).toList());
  }

  /** A file that is no longer in use has no damage that matters. */
  Reply.Verified check(Replica replica, String name) {
    Optional<String> damage =
        itemsOf(replica)
            .filter(item -> item.name().equals(name))
            .findFirst()
            .flatMap(item -> check(item, Scrub::atFullSpeed));
    if (replicas.areAllOpen()) {
      log.sumUp(allItems().stream().map(Item::name).toList());
    }
    return new Reply.Verified(0, damage.orElse(""));
  }

  private Optional<String> check(Item item, LongConsumer pace) {
    Instant began = machine.scheduler().now();
    Optional<String> damage = item.check().apply(pace);
    damage.ifPresent(this::report);
    log.noteChecked(item.name(), began);
    return damage;
  }

  private static void atFullSpeed(long bytes) {}

  private void report(String damage) {
    replicas.noteActivity();
    LOG.log(Level.WARNING, damage);
  }

  private Stream<Holdings> holdings() {
    return replicas.holdings().stream();
  }

  private List<Item> allItems() {
    return Stream.concat(sharedItems().stream(), holdings().flatMap(Scrub::allItemsOf)).toList();
  }

  private List<Item> sharedItems() {
    List<Item> items = new ArrayList<>(records.stream().map(Scrub::itemOf).toList());
    items.add(label());
    items.add(new Item("catalog", 0, _ -> catalogCheck.get()));
    return items;
  }

  private Item label() {
    return new Item("member", 0, _ -> machine.membership().mendLabel());
  }

  private static Item itemOf(RecordFile<?> file) {
    return new Item(file.name(), 0, _ -> file.mend());
  }

  private Stream<Item> itemsOf(Replica replica) {
    return Stream.concat(sharedItems().stream(), allItemsOf(replica.shards.holdings));
  }

  private static Stream<Item> itemsOf(Holdings holdings, Predicate<StoredFile> chosen) {
    return holdings.files().stream()
        .filter(chosen)
        .map(p -> new Item(p.name(), p.size(), pace -> holdings.checks().findDamage(p, pace)));
  }

  private static Stream<Item> allItemsOf(Holdings holdings) {
    long packBytes = holdings.files().stream().mapToLong(StoredFile::size).sum();
    Item indexes =
        new Item(
            holdings.spec().identity() + "-indexes",
            holdings.bytes() - packBytes,
            pace -> {
              holdings.checks().renewDamagedIndexes(pace);
              return Optional.empty();
            });
    return Stream.concat(itemsOf(holdings, _ -> true), Stream.of(indexes));
  }
}
