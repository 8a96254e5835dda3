package dev.permacode.server.catalog;

import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.Dropped;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What commands make of the members and the layouts. Each change raises the revision. */
final class Topologies {
  private Topologies() {}

  static Topology found(Topology old, Command.Found found) {
    if (old.cluster() != Envelope.ANY_CLUSTER) {
      return old;
    }
    FormatLevel.requireKnown("The catalog", found.level());
    return new Topology(found.cluster(), 1, List.of(), List.of(), found.level());
  }

  /** The nodes join again, from wherever they are now. */
  static Topology move(Topology old, long cluster) {
    List<Member> members = old.members().stream().map(Topologies::nowhere).toList();
    return new Topology(
        cluster, old.revision() + 1, members, old.layouts(), old.level(), old.dropped());
  }

  /** Nobody dials port 0. */
  private static Member nowhere(Member member) {
    return member.at(new Address(member.address().host(), 0));
  }

  static Topology upgrade(Topology old, int level) {
    FormatLevel.requireKnown("The catalog", level);
    return level > old.level()
        ? new Topology(
            old.cluster(), old.revision() + 1, old.members(), old.layouts(), level, old.dropped())
        : old;
  }

  static Topology admit(Topology old, Command.Admit admit) {
    if (!admit.appliesTo(old)) {
      return old;
    }
    List<Member> members = new ArrayList<>(old.members());
    // Members whose admission was lost with the log's end hold nothing here, so they are drained.
    while (members.size() <= admit.node()) {
      members.add(nowhere(new Member(members.size(), admit.address(), "", true)));
    }
    Optional<Member> occupant = old.memberAt(admit.address());
    int id = admit.node() >= 0 ? admit.node() : occupant.map(Member::id).orElse(members.size());
    if (id == members.size()) {
      members.add(
          new Member(id, admit.address(), admit.rack(), false, admit.ticket(), admit.process()));
    } else {
      // One id an address, so that no process is ever counted twice (R10).
      occupant.ifPresent(former -> members.set(former.id(), nowhere(former)));
      // A drained node that comes back with another empty folder is a new machine.
      Member before = members.get(id);
      long ticket = admit.node() >= 0 ? before.ticket() : admit.ticket();
      boolean draining =
          before.draining() && (admit.node() >= 0 || (ticket != 0 && ticket == before.ticket()));
      members.set(
          id, new Member(id, admit.address(), admit.rack(), draining, ticket, admit.process()));
    }
    return revise(old, members, old.layouts());
  }

  static Topology drain(Topology old, int node) {
    List<Member> members = new ArrayList<>(old.members());
    members.set(node, old.member(node).drained());
    return revise(old, members, old.layouts());
  }

  static Topology add(Topology old, Layout layout) {
    return revise(
        old, old.members(), Stream.concat(old.layouts().stream(), Stream.of(layout)).toList());
  }

  static Topology replace(Topology old, Layout next) {
    List<Layout> layouts =
        old.layouts().stream()
            .map(layout -> layout.spec().id() == next.spec().id() ? next : layout)
            .toList();
    return revise(old, old.members(), layouts);
  }

  static Topology rename(Topology old, Command.Rename rename) {
    Layout layout = old.layout(rename.dictionary());
    if (layout.spec().formerNames().size() != rename.renames()
        || old.layouts().stream().anyMatch(it -> it.spec().name().equals(rename.name()))) {
      return old;
    }
    return replace(
        old,
        new Layout(
            layout.spec().renamed(rename.name()),
            layout.epoch(),
            layout.holders(),
            layout.moves(),
            layout.ring()));
  }

  static Topology drop(Topology old, Dropped gone) {
    return new Topology(
        old.cluster(),
        old.revision() + 1,
        old.members(),
        old.layouts().stream().filter(it -> it.spec().id() != gone.dictionary()).toList(),
        old.level(),
        Stream.concat(old.dropped().stream(), Stream.of(gone)).toList());
  }

  private static Topology revise(Topology old, List<Member> members, List<Layout> layouts) {
    return new Topology(
        old.cluster(),
        old.revision() + 1,
        List.copyOf(members),
        layouts,
        old.level(),
        old.dropped());
  }
}
