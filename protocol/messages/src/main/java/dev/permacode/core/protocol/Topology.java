package dev.permacode.core.protocol;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import java.util.List;

/** The members, and all or some dictionaries. The revision rises whenever either changes. */
public record Topology(long cluster, long revision, List<Member> members, List<Layout> layouts)
    implements Reply {

  public Member member(int id) {
    return members.get(id);
  }

  public Layout layout(long dictionary) {
    for (Layout layout : layouts) {
      if (layout.spec().id() == dictionary) {
        return layout;
      }
    }
    throw new PermacodeException(Kind.NOT_FOUND, "This cluster has no such dictionary.");
  }
}
