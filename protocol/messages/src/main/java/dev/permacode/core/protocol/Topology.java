package dev.permacode.core.protocol;

import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Address;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.core.wire.Tag;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The members, and all or some dictionaries. The revision rises whenever anything here changes.
 *
 * @param level the {@link FormatLevel} whose records and requests the cluster may use
 */
@Tag(19)
public record Topology(
    @Tag(1) long cluster,
    @Tag(2) long revision,
    @Tag(3) List<Member> members,
    @Tag(4) List<Layout> layouts,
    @Tag(5) int level,
    @Tag(600) List<Dropped> dropped)
    implements Reply {
  public Topology(
      long cluster, long revision, List<Member> members, List<Layout> layouts, int level) {
    this(cluster, revision, members, layouts, level, List.of());
  }

  /**
   * The cluster's other dictionary of the same origin: its copy in more shards, or its original.
   */
  public Optional<DictionarySpec> twinOf(DictionarySpec spec) {
    return layouts.stream()
        .map(Layout::spec)
        .filter(it -> it.origin() == spec.origin() && it.id() != spec.id())
        .findAny();
  }

  /** Whether the operator who dropped its dictionary gave this version up. */
  public boolean isDropped(long dictionary, Head version) {
    return dropped.stream().anyMatch(it -> it.covers(dictionary, version));
  }

  public static PermacodeException noSuchDictionary() {
    return new PermacodeException(
        Kind.NOT_FOUND,
        "This cluster has no such dictionary. It was dropped, or the catalog is from before it was created.");
  }

  public Topology withRevision(long value) {
    return new Topology(cluster, value, members, layouts, level, dropped);
  }

  public Member member(int id) {
    return members.get(id);
  }

  /** Members that are nowhere share port 0 of their host. Those that are draining come last. */
  public Optional<Member> memberAt(Address address) {
    return members.stream()
        .filter(member -> member.address().equals(address))
        .min(Comparator.comparing(Member::draining));
  }

  public Edition edition(long dictionary) {
    Layout layout = layout(dictionary);
    long digest = Digests.fold(layout.epoch(), Arrays.hashCode(layout.holders()));
    for (Member member : members) {
      digest = Digests.fold(digest, member.address().host().hashCode(), member.address().port());
    }
    return new Edition(revision, digest);
  }

  public Layout layout(long dictionary) {
    for (Layout layout : layouts) {
      if (layout.spec().id() == dictionary) {
        return layout;
      }
    }
    throw noSuchDictionary();
  }
}
