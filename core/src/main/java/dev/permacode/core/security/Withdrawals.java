package dev.permacode.core.security;

import dev.permacode.core.PermacodeException;
import java.io.ByteArrayInputStream;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The lists of withdrawn certificates in a credential, each whole and signed by its authority. */
final class Withdrawals {
  private final List<X509CRL> lists;

  private Withdrawals(List<X509CRL> lists) {
    this.lists = lists;
  }

  /** Refuses a list that it can't trust, since to pass over one would let its holders back in. */
  static Withdrawals in(String pem, List<X509Certificate> authorities, String source) {
    if (Pem.hasBrokenBlock(pem)) {
      throw refusal(
          source,
          "has a part that is cut short or damaged, perhaps its list of withdrawn credentials");
    }
    List<X509CRL> lists = new ArrayList<>();
    try {
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      for (byte[] der : Pem.WITHDRAWALS.read(pem)) {
        lists.add((X509CRL) factory.generateCRL(new ByteArrayInputStream(der)));
      }
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw refusal(source, "has a damaged list of withdrawn credentials");
    }
    for (X509CRL list : lists) {
      if (authorities.stream().noneMatch(authority -> isSignedBy(authority, list))) {
        throw refusal(
            source,
            "has a list of withdrawn credentials that is damaged, or is another authority's");
      }
    }
    return new Withdrawals(lists);
  }

  private static boolean isSignedBy(X509Certificate authority, X509CRL list) {
    try {
      list.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException notItsSignature) {
      return false;
    }
  }

  private static PermacodeException refusal(String source, String flaw) {
    return PermacodeException.invalid(
        source
            + " "
            + flaw
            + ". Copy the credential again, or put a whole withdrawn.crl in that part's place.");
  }

  /** A newer list that was appended repeats the older one. */
  int count() {
    Set<BigInteger> serials = new HashSet<>();
    for (X509CRL list : lists) {
      Set<? extends X509CRLEntry> entries = list.getRevokedCertificates();
      if (entries != null) {
        entries.forEach(entry -> serials.add(entry.getSerialNumber()));
      }
    }
    return serials.size();
  }

  boolean include(X509Certificate certificate) {
    return lists.stream().anyMatch(list -> list.isRevoked(certificate));
  }
}
