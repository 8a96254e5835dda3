package dev.permacode.authority;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.security.Credential;
import dev.permacode.core.security.Identity;
import dev.permacode.core.security.Limits;
import dev.permacode.core.security.Pem;
import dev.permacode.core.security.Role;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * An authority and what it has issued. No key in it is ever replaced.
 *
 * <pre>
 * authority.key       signs credentials; no node or client needs it
 * authority.crt       its certificate, for browsers
 * NAME.pem            a credential, which may be moved away
 * issued/NAME.crt     the certificate of every credential
 * withdrawn/NAME.crt  those that are withdrawn
 * withdrawn.crl       the signed list of them
 * </pre>
 */
public final class CredentialFolder {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}");

  /** A credential that was issued. */
  public record Entry(Identity identity, boolean withdrawn) {}

  private final Path folder;
  private final Path keyFile;
  private final Path certificateFile;
  private final Path issued;
  private final Path withdrawn;
  private final Path withdrawalsFile;

  public CredentialFolder(Path folder) {
    this.folder = folder;
    keyFile = folder.resolve("authority.key");
    certificateFile = folder.resolve("authority.crt");
    issued = folder.resolve("issued");
    withdrawn = folder.resolve("withdrawn");
    withdrawalsFile = folder.resolve("withdrawn.crl");
  }

  public Path file(String name) {
    if (!NAME.matcher(name).matches()) {
      throw PermacodeException.invalid(
          "A credential's name is 1 to 64 letters, digits, '_', '.', '@' or '-', and starts with a"
              + " letter or digit.");
    }
    return folder.resolve(name + ".pem");
  }

  /** The file to append to a credential that is kept elsewhere. */
  public Path withdrawalsFile() {
    return withdrawalsFile;
  }

  /** Makes a new authority, and one credential for each role, named after it. */
  public List<Identity> init(List<String> hosts, Duration life) throws IOException {
    if (Files.exists(folder) && !contents(folder).isEmpty()) {
      throw new PermacodeException(
          Kind.EXISTS,
          folder + " is not empty. Use a new folder, or add to it with 'credential issue'.");
    }
    Authority authority = Authority.create();
    Instant expires = Instant.now().plus(life);
    List<Credential> credentials =
        Stream.of(Role.values())
            .map(
                role ->
                    authority.issue(
                        role.toString(), role, role == Role.NODE ? hosts : List.of(), expires))
            .toList();
    SecretFiles.createFolder(issued);
    SecretFiles.createFolder(withdrawn);
    SecretFiles.create(keyFile, authority.keyPem().getBytes(ISO_8859_1));
    SecretFiles.create(certificateFile, authority.certificatePem().getBytes(ISO_8859_1));
    for (Credential credential : credentials) {
      save(credential, "");
    }
    return credentials.stream().map(Credential::identity).toList();
  }

  public Identity issue(String name, Role role, List<String> hosts, Duration life)
      throws IOException {
    return issue(name, role, Limits.NONE, hosts, life);
  }

  public Identity issue(String name, Role role, Limits limits, List<String> hosts, Duration life)
      throws IOException {
    Authority authority = authority();
    try (FileChannel lock = openLock()) {
      lock.lock();
      if (Files.exists(file(name)) || Files.exists(issued.resolve(name + ".crt"))) {
        throw new PermacodeException(
            Kind.EXISTS,
            "There is already a credential called '%s'. Give another name, such as '%s-2'."
                .formatted(name, name));
      }
      Credential credential = authority.issue(name, role, limits, hosts, Instant.now().plus(life));
      save(credential, withdrawals(authority));
      return credential.identity();
    }
  }

  private void save(Credential credential, String withdrawals) throws IOException {
    String name = credential.identity().name();
    // The record comes first, so that no credential exists that can't be withdrawn.
    SecretFiles.create(issued.resolve(name + ".crt"), credential.certificatePem());
    String pem = new String(credential.toBytes(), ISO_8859_1) + withdrawals;
    SecretFiles.create(file(name), pem.getBytes(ISO_8859_1));
  }

  /** Puts it on the list of withdrawals, and that list into every credential in this folder. */
  public void withdraw(String name) throws IOException {
    Authority authority = authority();
    Path record = issued.resolve(name + ".crt");
    if (!NAME.matcher(name).matches() || !Files.exists(record)) {
      throw new PermacodeException(
          Kind.NOT_FOUND,
          "No credential called '" + name + "' was issued here. See 'credential list'.");
    }
    try (FileChannel lock = openLock()) {
      lock.lock();
      SecretFiles.createFolder(withdrawn);
      SecretFiles.replace(withdrawn.resolve(name + ".crt"), Files.readAllBytes(record));
      String withdrawals = withdrawals(authority);
      List<byte[]> outdated =
          Files.exists(withdrawalsFile) ? Pem.WITHDRAWALS.read(text(withdrawalsFile)) : List.of();
      SecretFiles.replace(withdrawalsFile, withdrawals.getBytes(ISO_8859_1));
      for (Entry entry : list()) {
        Path file = file(entry.identity().name());
        if (Files.exists(file)) {
          String pem = text(file);
          for (byte[] list : outdated) {
            pem = pem.replace(Pem.WITHDRAWALS.write(list), "");
          }
          SecretFiles.replace(file, (pem + withdrawals).getBytes(ISO_8859_1));
        }
      }
    }
  }

  /** By name. It needs no key. */
  public List<Entry> list() throws IOException {
    requirePresent(issued);
    List<Entry> entries = new ArrayList<>();
    for (Path record : records(issued)) {
      boolean isWithdrawn = Files.exists(withdrawn.resolve(record.getFileName()));
      entries.add(new Entry(Identity.of(certificate(record)), isWithdrawn));
    }
    return entries;
  }

  private String withdrawals(Authority authority) throws IOException {
    List<BigInteger> serialNumbers = new ArrayList<>();
    for (Path record : records(withdrawn)) {
      serialNumbers.add(certificate(record).getSerialNumber());
    }
    return serialNumbers.isEmpty() ? "" : authority.withdrawals(serialNumbers);
  }

  private Authority authority() throws IOException {
    requirePresent(keyFile);
    if (Files.exists(withdrawalsFile) && records(withdrawn).isEmpty()) {
      // The next list would let all of them back in.
      throw damaged(withdrawn);
    }
    try {
      List<byte[]> keys = Pem.KEY.read(text(keyFile));
      if (keys.size() != 1) {
        throw damaged(keyFile);
      }
      return Authority.of(keys.get(0), certificate(certificateFile).getEncoded());
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw damaged(keyFile);
    }
  }

  private void requirePresent(Path part) {
    if (!Files.exists(part)) {
      throw new PermacodeException(
          Kind.NOT_FOUND, "There is no " + part + ". Give the --dir that 'credential init' made.");
    }
  }

  private FileChannel openLock() throws IOException {
    return FileChannel.open(folder.resolve(".lock"), CREATE, WRITE);
  }

  private static X509Certificate certificate(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
    } catch (CertificateException e) {
      throw damaged(file);
    }
  }

  private static PermacodeException damaged(Path file) {
    return PermacodeException.damaged(file + " is damaged. Restore it from a copy.");
  }

  private static String text(Path file) throws IOException {
    return Files.readString(file, ISO_8859_1);
  }

  /** Some ways of copying a folder leave out empty ones. */
  private static List<Path> records(Path folder) throws IOException {
    return Files.exists(folder)
        ? contents(folder).stream().filter(file -> file.toString().endsWith(".crt")).toList()
        : List.of();
  }

  private static List<Path> contents(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList();
    }
  }
}
