package dev.permacode.core.security;

import dev.permacode.core.PermacodeException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;

/**
 * What a certificate says of its holder. The name is its subject's CN, and its OUs are the role and
 * any limits.
 */
public record Identity(String name, Role role, Instant starts, Instant expires, Limits limits) {
  /** Reads the certificate, and does not judge it. */
  public static Identity of(X509Certificate certificate) {
    String name = String.join(" ", attribute(certificate, "CN"));
    List<String> units = new ArrayList<>(attribute(certificate, "OU"));
    Limits limits = Limits.ofUnits(units);
    units.removeAll(limits.units());
    Role role =
        Arrays.stream(Role.values())
            .filter(each -> units.equals(List.of(each.toString())))
            // Nothing could hold a node to limits.
            .filter(each -> each != Role.NODE || limits.equals(Limits.NONE))
            .findFirst()
            .orElseThrow(
                () ->
                    PermacodeException.denied(
                        "The certificate '%s' names no role. Its subject needs one OU, out of %s."
                            .formatted(name, List.of(Role.values()))));
    return new Identity(
        name,
        role,
        certificate.getNotBefore().toInstant(),
        certificate.getNotAfter().toInstant(),
        limits);
  }

  private static List<String> attribute(X509Certificate certificate, String type) {
    try {
      return new LdapName(certificate.getSubjectX500Principal().getName())
          .getRdns().stream()
              .filter(part -> part.size() == 1 && part.getType().equals(type))
              .map(part -> part.getValue().toString())
              .toList();
    } catch (InvalidNameException e) {
      throw new IllegalStateException("The JDK can't read a name that it wrote.", e);
    }
  }

  /** Throws {@code DENIED} if the certificate has expired, or has not begun. */
  public void checkDates() {
    Instant now = Instant.now();
    if (now.isAfter(expires)) {
      throw PermacodeException.denied(
          "The credential '%s' expired at %s. Get a new one with 'permacode credential issue'."
              .formatted(name, expires));
    } else if (now.isBefore(starts)) {
      throw PermacodeException.denied(
          "The credential '%s' is not valid before %s. Check the machines' clocks."
              .formatted(name, starts));
    }
  }
}
