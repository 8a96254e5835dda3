package dev.permacode.web;

import dev.permacode.core.security.Identity;
import dev.permacode.core.security.Limits;
import java.util.Optional;

/**
 * A request that has the role for its route. The route must hold it to its limits.
 *
 * @param caller none without TLS
 * @param pass by which it came through the route's gate
 */
public record WebRequest(byte[] body, Optional<Identity> caller, RequestGate.Pass pass) {
  public Limits limits() {
    return caller.map(Identity::limits).orElse(Limits.NONE);
  }
}
