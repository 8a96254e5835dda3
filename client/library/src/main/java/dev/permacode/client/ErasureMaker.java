package dev.permacode.client;

import dev.permacode.client.read.Lookups;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.values.Prints;
import dev.permacode.core.values.Reading;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/** Makes an {@link Erasure} of codes from any version, by the newest version's rule. */
final class ErasureMaker {
  private final ShardMap shardMap;
  private final Lookups lookups;

  ErasureMaker(ShardMap shardMap, Lookups lookups) {
    this.shardMap = shardMap;
    this.lookups = lookups;
  }

  /** The codes must be in use in that version. See {@link Snapshot#erase(Codes, Set, Duration)}. */
  Erasure erase(Head head, Codes codes, Set<Prints> absent, Duration purgeWithin) {
    long[] distinct =
        LongStream.of(codes.array())
            .filter(code -> code != Codes.NONE)
            .sorted()
            .distinct()
            .toArray();
    // Even with nothing to erase, since another cluster may have gone on and have the values.
    Reply.Versions now =
        shardMap.context.ask(
            new CatalogRequest.Latest(
                shardMap.spec.id(), false, CatalogRequest.Latest.FOR_A_CHANGE, ""));
    if (distinct.length == 0 && absent.isEmpty()) {
      return eraseNothing(head, now, purgeWithin);
    }
    if (!now.lineage().contains(head)) {
      throw head.notInThisHistory();
    }
    Snapshot newest = new Snapshot(shardMap, lookups, now.lineage(), now.values(), Reading.EXACT);
    refuseStrays(newest, distinct);
    newest.surveyor.surveyBeforeErasing();
    CatalogRequest.Erase request =
        lookups.toErase(now.lineage(), distinct).with(new long[0], purgeWithin);
    // In one order, so that a repeated erasure has the same list.
    List<Prints> lost =
        absent.stream().sorted(Comparator.comparingLong(it -> it.exact().high())).toList();
    if (lost.isEmpty()) {
      return Erasure.commit(shardMap, request);
    }
    return Erasure.commit(
        shardMap,
        shardMap.hasReachedLevel(7)
            ? request.with(
                new CatalogRequest.Absent(head, lost.stream().map(Prints::toBytes).toList()))
            : request.with(
                lost.stream().mapToLong(it -> it.exact().high()).toArray(), purgeWithin));
  }

  /** It still takes along the bytes that wait, as they can from format 6 on. */
  private Erasure eraseNothing(Head foundIn, Reply.Versions now, Duration purgeWithin) {
    if (now.lastErasure() <= 0 || !shardMap.hasReachedLevel(6)) {
      return Erasure.ofNothing(shardMap, foundIn);
    }
    Head newest = now.lineage().head();
    CatalogRequest.Erase none =
        new CatalogRequest.Erase(shardMap.spec.id(), newest, new int[0], new long[0], "");
    Erasure last = Erasure.commit(shardMap, none.with(new long[0], purgeWithin));
    return last.version() > newest.version() ? last : last.awaitedAfterNothingIn(foundIn);
  }

  private void refuseStrays(Snapshot newest, long[] distinct) {
    for (long stray : newest.rule().strays()) {
      if (Arrays.binarySearch(distinct, stray) >= 0) {
        throw PermacodeException.invalid(
            "The value with code %d can't be erased: '%s' was given its kind when it held that id in a spelling of its own, and finds it only by those bytes. Leave it out."
                .formatted(stray, shardMap.spec.name()));
      }
    }
  }
}
