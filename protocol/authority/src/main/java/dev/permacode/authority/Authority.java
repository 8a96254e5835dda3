package dev.permacode.authority;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.security.Credential;
import dev.permacode.core.security.Limits;
import dev.permacode.core.security.Pem;
import dev.permacode.core.security.Role;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.AlgorithmParameterSpec;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.RSAKeyGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * A cluster's certificate authority. Its own key is RSA, whose signatures a JVM that has just
 * started checks far sooner than a curve's. Credentials' keys sign every handshake, and are P-256.
 */
public final class Authority {
  /** Apple's systems refuse a server's certificate that is valid for more than 825 days. */
  public static final int USUAL_DAYS = 730;

  private static final Duration LIFE = Duration.ofDays(30 * 365);

  /** Certificates start this much early, for machines whose clocks are behind. */
  private static final Duration CLOCK_SLACK = Duration.ofDays(1);

  private static final List<String> LOOPBACK = List.of(Credential.SERVER_NAME, "127.0.0.1", "::1");
  private static final Pattern HOST_NAME =
      Pattern.compile("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]{0,252}");
  private static final SecureRandom RANDOM = new SecureRandom();

  private final PrivateKey key;
  private final X509CertificateHolder certificate;

  private Authority(PrivateKey key, X509CertificateHolder certificate) {
    this.key = key;
    this.certificate = certificate;
  }

  /** A new authority, whose credentials no other cluster accepts. */
  public static Authority create() {
    return surely(
        () -> {
          KeyPair keys =
              newKeys("RSA", new RSAKeyGenParameterSpec(3072, RSAKeyGenParameterSpec.F4));
          X500Name name = new X500Name("CN=Permacode cluster %08x".formatted(RANDOM.nextInt()));
          X509v3CertificateBuilder draft =
              draft(name, name, keys, Instant.now().plus(LIFE))
                  .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                  .addExtension(
                      Extension.keyUsage,
                      true,
                      new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
          return new Authority(keys.getPrivate(), draft.build(signer(keys.getPrivate())));
        });
  }

  static Authority of(byte[] key, byte[] certificate) throws GeneralSecurityException, IOException {
    return new Authority(
        KeyFactory.getInstance("RSA").generatePrivate(new PKCS8EncodedKeySpec(key)),
        new X509CertificateHolder(certificate));
  }

  String keyPem() {
    return Pem.KEY.write(key.getEncoded());
  }

  String certificatePem() {
    return Pem.CERTIFICATE.write(surely(certificate::getEncoded));
  }

  /** A credential named after its role, for the usual time. */
  public Credential issue(Role role) {
    return issue(role.toString(), role, List.of(), Instant.now().plus(Duration.ofDays(USUAL_DAYS)));
  }

  /** {@code hosts} are the names by which browsers and other stock clients reach a node. */
  public Credential issue(String name, Role role, List<String> hosts, Instant expires) {
    return issue(name, role, Limits.NONE, hosts, expires);
  }

  public Credential issue(
      String name, Role role, Limits limits, List<String> hosts, Instant expires) {
    if (role == Role.NODE && !limits.equals(Limits.NONE)) {
      throw PermacodeException.invalid("A node's credential can't be limited.");
    } else if (role != Role.NODE && !hosts.isEmpty()) {
      throw PermacodeException.invalid("Only a node's credential names hosts.");
    }
    GeneralName[] hostNames =
        Stream.concat(LOOPBACK.stream(), hosts.stream())
            .distinct()
            .map(Authority::hostName)
            .toArray(GeneralName[]::new);
    X500NameBuilder units = new X500NameBuilder().addRDN(BCStyle.OU, role.toString());
    limits.units().forEach(unit -> units.addRDN(BCStyle.OU, unit));
    X500Name subject = units.addRDN(BCStyle.CN, name).build();
    Instant end = Collections.min(List.of(expires, certificate.getNotAfter().toInstant()));
    return surely(
        () -> {
          KeyPair keys = newKeys("EC", new ECGenParameterSpec("secp256r1"));
          X509v3CertificateBuilder draft =
              draft(certificate.getSubject(), subject, keys, end)
                  .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                  .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                  .addExtension(Extension.extendedKeyUsage, false, purposes(role))
                  .addExtension(
                      Extension.authorityKeyIdentifier,
                      false,
                      new JcaX509ExtensionUtils()
                          .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
          if (role == Role.NODE) {
            draft.addExtension(
                Extension.subjectAlternativeName, false, new GeneralNames(hostNames));
          }
          String pem =
              Pem.KEY.write(keys.getPrivate().getEncoded())
                  + Pem.CERTIFICATE.write(draft.build(signer(key)).getEncoded())
                  + certificatePem();
          return Credential.fromBytes(pem.getBytes(US_ASCII));
        });
  }

  /**
   * A PEM block. A credential that it is appended to refuses the certificates with these numbers.
   */
  public String withdrawals(Collection<BigInteger> serialNumbers) {
    Date now = Date.from(Instant.now());
    X509v2CRLBuilder list = new X509v2CRLBuilder(certificate.getSubject(), now);
    list.setNextUpdate(certificate.getNotAfter());
    serialNumbers.forEach(number -> list.addCRLEntry(number, now, CRLReason.unspecified));
    return Pem.WITHDRAWALS.write(surely(() -> list.build(signer(key)).getEncoded()));
  }

  /** Every TLS library reads these, so none takes a client's certificate for a server's. */
  private static ExtendedKeyUsage purposes(Role role) {
    return role == Role.NODE
        ? new ExtendedKeyUsage(
            new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth})
        : new ExtendedKeyUsage(KeyPurposeId.id_kp_clientAuth);
  }

  private static GeneralName hostName(String host) {
    if (IPAddress.isValid(host)) {
      return new GeneralName(GeneralName.iPAddress, host);
    } else if (HOST_NAME.matcher(host).matches()) {
      return new GeneralName(GeneralName.dNSName, host);
    }
    throw PermacodeException.invalid(
        "'" + host + "' is not a host. Give a name, *.DOMAIN or an IP address, without a port.");
  }

  private static X509v3CertificateBuilder draft(
      X500Name issuer, X500Name subject, KeyPair keys, Instant expires)
      throws GeneralSecurityException, IOException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM).setBit(126),
            Date.from(Instant.now().minus(CLOCK_SLACK)),
            Date.from(expires),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static KeyPair newKeys(String algorithm, AlgorithmParameterSpec size)
      throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
    generator.initialize(size, RANDOM);
    return generator.generateKeyPair();
  }

  private static ContentSigner signer(PrivateKey key) throws OperatorCreationException {
    return new JcaContentSignerBuilder("SHA256withRSA").build(key);
  }

  /** For work in memory, with algorithms that every JDK has. */
  private static <T> T surely(Callable<T> work) {
    try {
      return work.call();
    } catch (Exception e) {
      throw new IllegalStateException("A certificate could not be made.", e);
    }
  }
}
