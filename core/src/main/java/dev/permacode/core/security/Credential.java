package dev.permacode.core.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.permacode.core.FileErrors;
import dev.permacode.core.PermacodeException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * Proof of a role in one cluster, and the means to check the proofs of others. It is one PEM file:
 * a private key, its certificate, the certificates of the authorities to trust, and their lists of
 * withdrawn certificates, if any.
 */
public final class Credential {
  /** A name in every node's certificate, for clients that insist on checking one. */
  public static final String SERVER_NAME = "localhost";

  public static final String PROTOCOL = "TLSv1.3";

  private static final int MAX_BYTES = 1 << 20;

  private final String pem;
  private final PrivateKey key;
  private final List<X509Certificate> certificates = new ArrayList<>();
  private final Withdrawals withdrawals;
  private final Identity identity;

  private Credential(String pem, String source) throws GeneralSecurityException {
    this.pem = pem;
    CertificateFactory factory = CertificateFactory.getInstance("X.509");
    for (byte[] der : Pem.CERTIFICATE.read(pem)) {
      certificates.add(
          (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(der)));
    }
    List<byte[]> keys = Pem.KEY.read(pem);
    if (keys.size() != 1
        || certificates.size() < 2
        || certificate().getBasicConstraints() >= 0
        || authorities().stream().anyMatch(authority -> authority.getBasicConstraints() < 0)) {
      throw new CertificateException("Its parts are not a credential's.");
    }
    key =
        KeyFactory.getInstance(certificate().getPublicKey().getAlgorithm())
            .generatePrivate(new PKCS8EncodedKeySpec(keys.get(0)));
    identity = Identity.of(certificate());
    withdrawals = Withdrawals.in(pem, authorities(), source);
  }

  public static Credential read(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      return parse(in.readNBytes(MAX_BYTES + 1), file.toString());
    } catch (IOException e) {
      throw PermacodeException.invalid("Can't read the credential: " + FileErrors.reason(e) + ".");
    }
  }

  public static Credential fromBytes(byte[] pem) {
    return parse(pem, "What was given");
  }

  private static Credential parse(byte[] pem, String source) {
    if (pem.length > MAX_BYTES) {
      throw PermacodeException.invalid(source + " is not a credential: it is over 1 MiB.");
    }
    try {
      return new Credential(new String(pem, ISO_8859_1), source);
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      // The cause is left out, since it may quote the key.
      throw PermacodeException.invalid(
          source
              + " is not a whole credential. That is a PEM file with one private key, its"
              + " certificate and then the authority's, as 'permacode credential' makes it.");
    }
  }

  /** The whole file, for {@link #fromBytes}. It is secret. */
  public byte[] toBytes() {
    return pem.getBytes(ISO_8859_1);
  }

  public Identity identity() {
    return identity;
  }

  /** Each of its lists of withdrawn credentials, in PEM. */
  public List<String> withdrawalLists() {
    return Pem.WITHDRAWALS.read(pem).stream().map(Pem.WITHDRAWALS::write).toList();
  }

  /** The same, with one more such list. */
  public Credential withWithdrawals(String list, String source) {
    return parse((pem + "\n" + list).getBytes(ISO_8859_1), source);
  }

  /** How many credentials it knows to have been withdrawn. */
  public int withdrawnCount() {
    return withdrawals.count();
  }

  public Role role() {
    return identity.role();
  }

  public PrivateKey key() {
    return key;
  }

  public X509Certificate certificate() {
    return certificates.get(0);
  }

  public List<X509Certificate> authorities() {
    return List.copyOf(certificates.subList(1, certificates.size()));
  }

  public byte[] certificatePem() {
    return Pem.CERTIFICATE.write(Pem.CERTIFICATE.read(pem).get(0)).getBytes(ISO_8859_1);
  }

  /**
   * Judges the peer of a finished handshake, which proved only that the authority signed its
   * certificate. A server must ask this before it serves anything.
   */
  public Identity admit(SSLSession session) {
    try {
      return admit((X509Certificate) session.getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException e) {
      throw PermacodeException.denied("This needs a credential, and none was given.");
    }
  }

  /** Throws {@code DENIED} if it has no role, is out of date or has been withdrawn. */
  public Identity admit(X509Certificate signedByAuthority) {
    Identity peer = Identity.of(signedByAuthority);
    peer.checkDates();
    if (withdrawals.include(signedByAuthority)) {
      throw PermacodeException.denied(
          "The credential '%s' has been withdrawn. Get a new one with 'permacode credential issue'."
              .formatted(peer.name()));
    }
    return peer;
  }

  /** Throws {@code DENIED} if it is plain from here that others would refuse this credential. */
  public void checkUsable() {
    admit(certificate());
  }

  public KeyManager keyManager() {
    return new SoleKey(key, certificate());
  }

  /** Accepts certificates that are in date and signed by one of the authorities. */
  public X509TrustManager trustManager() {
    try {
      KeyStore trusted = KeyStore.getInstance("PKCS12");
      trusted.load(null, null);
      for (X509Certificate authority : authorities()) {
        trusted.setCertificateEntry("authority-" + trusted.size(), authority);
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(trusted);
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException | IOException e) {
      throw unusable(e);
    }
  }

  /** For the JDK's HTTPS server and client. */
  public SSLContext sslContext() {
    try {
      SSLContext context = SSLContext.getInstance(PROTOCOL);
      context.init(new KeyManager[] {keyManager()}, new TrustManager[] {trustManager()}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw unusable(e);
    }
  }

  private PermacodeException unusable(Exception cause) {
    return new PermacodeException(
        PermacodeException.Kind.INVALID, "This JDK can't use the " + this + ".", cause);
  }

  /** No secrets. */
  @Override
  public String toString() {
    return "credential '" + identity.name() + "' (" + identity.role() + ")";
  }
}
